#include "genomics/encoder/fastq_writer.h"

#include <htslib/sam.h>

#include <iostream>
#include <memory>

#include "genomics/alignments/tagged_reads.h"

namespace flockfork {
namespace {

using HtsFile = std::unique_ptr<htsFile, decltype(&hts_close)>;
using BamHeader = std::unique_ptr<sam_hdr_t, decltype(&sam_hdr_destroy)>;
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

// Makes kTagMarker the first tag of `record`, if that has any.
absl::Status InsertTagMarker(bam1_t* record) {
  const auto tag_bytes = static_cast<int>(bam_get_l_aux(record));
  if (tag_bytes == 0) return absl::OkStatus();
  const std::string value(kTagMarker.substr(kTagMarker.rfind(':') + 1));
  if (bam_aux_append(record, &kTagMarker[1], 'Z', static_cast<int>(value.size() + 1),
                     reinterpret_cast<const uint8_t*>(value.c_str())) != 0) {
    return MakeErrnoError("bam_aux_append failed");
  }
  uint8_t* const tags = bam_get_aux(record);
  std::rotate(tags, tags + tag_bytes, record->data + record->l_data);
  return absl::OkStatus();
}

}  // namespace

absl::Status PrintReadGroups() {
  const HtsFile input(hts_open("-", "r"), hts_close);
  if (input == nullptr) return MakeErrnoError("hts_open failed");
  const BamHeader header(sam_hdr_read(input.get()), sam_hdr_destroy);
  const int line_count = header == nullptr ? -1 : sam_hdr_count_lines(header.get(), "RG");
  if (line_count < 0) return absl::DataLossError("the BAM header is corrupt");
  for (int index = 0; index < line_count; ++index) {
    kstring_t line{};
    if (sam_hdr_find_line_pos(header.get(), "RG", index, &line) != 0) {
      return MakeErrnoError("cannot read @RG line %d", index + 1);
    }
    std::cout << ks_str(&line) << '\n';
    ks_free(&line);
  }
  return std::cout.flush() ? absl::OkStatus() : MakeErrnoError("cannot write the @RG lines");
}

absl::Status ConvertBamToFastq(MateSelection selection) {
  const HtsFile input(hts_open("-", "r"), hts_close);
  HtsFile output(hts_open("-", "wf"), hts_close);
  if (input == nullptr || output == nullptr) return MakeErrnoError("hts_open failed");
  hts_set_opt(output.get(), FASTQ_OPT_RNUM, 1);
  hts_set_opt(output.get(), FASTQ_OPT_AUX, nullptr);  // Selects all tags.
  const BamHeader header(sam_hdr_read(input.get()), sam_hdr_destroy);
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
    FF_RETURN_IF_ERROR(InsertTagMarker(record.get()));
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
