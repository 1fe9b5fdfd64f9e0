#include "genomics/encoder/fastq_writer.h"

#include <htslib/sam.h>

#include <memory>

namespace flockfork {
namespace {

using HtsFile = std::unique_ptr<htsFile, decltype(&hts_close)>;
using BamRecord = std::unique_ptr<bam1_t, decltype(&bam_destroy1)>;

constexpr int kMateFlags = BAM_FREAD1 | BAM_FREAD2;

// Checks that pairing the selected records by their position pairs each read with its mate.
class MateChecker {
 public:
  explicit MateChecker(MateSelection selection) : selection_(selection) {}

  absl::Status CheckRecord(std::string_view name, int mate_flag) {
    if (pending_flag_ != 0 && (pending_flag_ ^ mate_flag) == kMateFlags && name == pending_name_) {
      pending_flag_ = 0;
    } else {
      RecordMissingMate();
      pending_name_ = name;
      pending_flag_ = mate_flag;
    }
    if (mate_flag == 0 && IsSplitting()) unpaired_name_ = name;
    seen_flags_ |= mate_flag;
    return GetStatus();
  }

  bool IsMatePending() const { return pending_flag_ != 0; }

  absl::Status CheckEnd() {
    RecordMissingMate();
    return GetStatus();
  }

 private:
  bool IsSplitting() const {
    return selection_ == EncodingRequest::FIRST_MATES ||
           selection_ == EncodingRequest::SECOND_MATES;
  }

  void RecordMissingMate() {
    if (pending_flag_ != 0 && unpaired_name_.empty()) unpaired_name_ = pending_name_;
  }

  absl::Status GetStatus() const {
    if (seen_flags_ == kMateFlags && selection_ == EncodingRequest::MATES_OF_ONE_KIND) {
      return absl::InvalidArgumentError(
          "the file has both mates; give it as the same lane of both --input options");
    }
    if (unpaired_name_.empty() || (seen_flags_ != kMateFlags && !IsSplitting())) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "read %s has no adjacent mate; group the mates with `samtools collate`, and remove reads "
        "without a mate",
        unpaired_name_));
  }

  MateSelection selection_;
  int seen_flags_ = 0;
  int pending_flag_ = 0;  // Of the previous record, if its mate must follow.
  std::string pending_name_;
  std::string unpaired_name_;
};

}  // namespace

absl::Status ConvertBamToFastq(MateSelection selection) {
  const HtsFile input(hts_open("-", "r"), hts_close);
  HtsFile output(hts_open("-", "wf"), hts_close);
  if (input == nullptr || output == nullptr) return MakeErrnoError("hts_open failed");
  if (hts_check_EOF(input.get()) != 1) {
    return absl::DataLossError("the BAM file is truncated: it has no end marker");
  }
  hts_set_opt(output.get(), FASTQ_OPT_RNUM, 1);
  const std::unique_ptr<sam_hdr_t, decltype(&sam_hdr_destroy)> header(sam_hdr_read(input.get()),
                                                                      sam_hdr_destroy);
  if (header == nullptr) return absl::DataLossError("the BAM header is corrupt");

  BamRecord record(bam_init1(), bam_destroy1);
  // Output lags by one record, so that a first mate can be written before a preceding second one.
  BamRecord delayed_record(bam_init1(), bam_destroy1);
  const auto write_record = [&](const BamRecord& read) {
    const bool is_ok =
        read->core.l_qseq == 0 || sam_write1(output.get(), header.get(), read.get()) >= 0;
    return is_ok ? absl::OkStatus() : MakeErrnoError("cannot write FASTQ");
  };
  MateChecker checker(selection);
  int result = 0;
  while ((result = sam_read1(input.get(), header.get(), record.get())) >= 0) {
    const int flags = record->core.flag;
    if ((flags & (BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) != 0) continue;
    const int mate_flag = (flags & kMateFlags) == kMateFlags ? 0 : flags & kMateFlags;
    if (mate_flag != 0 && record->core.l_qseq == 0) {
      // htslib omits such a record, which would shift all later mates.
      return absl::InvalidArgumentError(absl::StrFormat(
          "a mate of read %s has no bases; remove the pair", bam_get_qname(record)));
    }
    FF_RETURN_IF_ERROR(checker.CheckRecord(bam_get_qname(record), mate_flag));
    if (selection ==
        (mate_flag == BAM_FREAD1 ? EncodingRequest::SECOND_MATES : EncodingRequest::FIRST_MATES)) {
      continue;
    }
    if (mate_flag != BAM_FREAD1 || checker.IsMatePending() ||
        selection != EncodingRequest::ALL_MATES) {
      record.swap(delayed_record);
    }
    FF_RETURN_IF_ERROR(write_record(record));
  }
  if (result != -1) return absl::DataLossError("the BAM file is truncated or corrupt");
  FF_RETURN_IF_ERROR(checker.CheckEnd());
  FF_RETURN_IF_ERROR(write_record(delayed_record));
  return hts_close(output.release()) == 0 ? absl::OkStatus() : MakeErrnoError("hts_close failed");
}

}  // namespace flockfork
