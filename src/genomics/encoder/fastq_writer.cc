#include "genomics/encoder/fastq_writer.h"

#include <htslib/cram.h>
#include <htslib/sam.h>

#include <cstdlib>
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
    return absl::InvalidArgumentError(
        absl::StrFormat("read %s has no adjacent mate; after `samtools sort`, a job with this file "
                        "as its only --input brings the mates together and keeps reads without one",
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

struct AlignmentInput {
  HtsFile file{hts_open("-", "r"), hts_close};
  BamHeader header{file == nullptr ? nullptr : sam_hdr_read(file.get()), sam_hdr_destroy};
};

// Leaves htslib no source of a CRAM's reference but `reference_path`.
absl::Status PrepareInput(const AlignmentInput& input, const std::string& reference_path) {
  if (input.header == nullptr) return absl::DataLossError("the BAM or CRAM header is corrupt");
  if (input.file->is_cram == 0) return absl::OkStatus();
  setenv("REF_PATH", "/dev/null", /*replace=*/1);  // NOLINT(concurrency-mt-unsafe)
  sam_hdr_t* const header = cram_fd_get_header(input.file->fp.cram);
  for (int index = 0; index < sam_hdr_nref(header); ++index) {
    const std::string name = sam_hdr_tid2name(header, index);
    while (sam_hdr_remove_tag_id(header, "SQ", "SN", name.c_str(), "UR") > 0) {
    }
  }
  hts_set_opt(input.file.get(), CRAM_OPT_DECODE_MD, 0);
  if (reference_path.empty() ||
      hts_set_fai_filename(input.file.get(), reference_path.c_str()) == 0) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("cannot open the reference %s; --input-reference must be a FASTA file that "
                      "`samtools faidx` has indexed",
                      reference_path));
}

absl::Status MakeReadError(const AlignmentInput& input, const std::string& reference_path) {
  if (input.file->is_cram == 0) return absl::DataLossError("the BAM file is truncated or corrupt");
  return absl::DataLossError(absl::StrCat(
      "the CRAM file is corrupt, or needs ",
      reference_path.empty() ? "a reference" : "another reference than " + reference_path,
      "; give the FASTA file that it was written with as --input-reference"));
}

bool IsPrimary(const bam1_t& record) {
  return (record.core.flag & (BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) == 0;
}

int GetMateFlag(const bam1_t& record) {
  const int flags = record.core.flag & kMateFlags;
  return flags == kMateFlags ? 0 : flags;
}

// Looks for an aligned read or a separated mate among the first records.
absl::StatusOr<bool> NeedsCollation(const AlignmentInput& input, const EncodingRequest& request) {
  constexpr int64_t kInspectedBytes = 32 << 20;
  const BamRecord record(bam_init1(), bam_destroy1);
  MateChecker checker(EncodingRequest::ALL_MATES);
  for (int64_t total_bytes = 0; total_bytes < kInspectedBytes; total_bytes += record->l_data) {
    const int result = sam_read1(input.file.get(), input.header.get(), record.get());
    if (result == -1) return !checker.CheckEnd().ok();
    if (result < 0) return MakeReadError(input, request.input_reference_path());
    if (!IsPrimary(*record)) continue;
    if ((record->core.flag & BAM_FUNMAP) == 0 ||
        !checker.CheckRecord(bam_get_qname(record), GetMateFlag(*record)).ok()) {
      return true;
    }
  }
  return false;
}

}  // namespace

absl::Status DescribeLane(const EncodingRequest& request) {
  const AlignmentInput input;
  FF_RETURN_IF_ERROR(PrepareInput(input, request.input_reference_path()));
  const BamHeader& header = input.header;
  kstring_t order{};
  const bool is_sorted = sam_hdr_find_tag_hd(header.get(), "SO", &order) == 0 &&
                         std::string_view(ks_str(&order)) == "coordinate";
  ks_free(&order);
  FF_ASSIGN_OR_RETURN(const bool needs_collation, NeedsCollation(input, request));
  if (is_sorted) std::cout << kCoordinateOrderLine << '\n';
  if (is_sorted || needs_collation) std::cout << kNeedsCollationLine << '\n';
  const int line_count = sam_hdr_count_lines(header.get(), "RG");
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

absl::Status ConvertBamToFastq(const EncodingRequest& request) {
  const MateSelection selection = request.fastq_mates();
  const AlignmentInput input;
  FF_RETURN_IF_ERROR(PrepareInput(input, request.input_reference_path()));
  const BamHeader& header = input.header;
  HtsFile output(hts_open("-", "wf"), hts_close);
  if (output == nullptr) return MakeErrnoError("hts_open failed");
  hts_set_opt(output.get(), FASTQ_OPT_RNUM, 1);
  hts_set_opt(output.get(), FASTQ_OPT_AUX, nullptr);  // Selects all tags.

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
  while ((result = sam_read1(input.file.get(), header.get(), record.get())) >= 0) {
    if (!IsPrimary(*record)) continue;
    const int mate_flag = GetMateFlag(*record);
    if (mate_flag != 0 && record->core.l_qseq == 0) {
      // htslib omits such a record, which would shift all later mates.
      return absl::InvalidArgumentError(absl::StrFormat(
          "a mate of read %s has no bases; remove the pair", bam_get_qname(record)));
    }
    if (selection != EncodingRequest::UNORDERED_MATES) {
      FF_RETURN_IF_ERROR(checker.CheckRecord(bam_get_qname(record), mate_flag));
    }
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
  if (result != -1) return MakeReadError(input, request.input_reference_path());
  FF_RETURN_IF_ERROR(checker.CheckEnd());
  FF_RETURN_IF_ERROR(write_record(delayed_record));
  return hts_close(output.release()) == 0 ? absl::OkStatus() : MakeErrnoError("hts_close failed");
}

}  // namespace flockfork
