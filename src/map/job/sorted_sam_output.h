#pragma once

#include "genomics/alignments/cram_conversion.h"
#include "genomics/alignments/output_encoding.h"
#include "map/job/job_queue.h"

namespace flockfork {

// The controller's part in a sorted SAM output, whose runs are those of BAM. Thread-safe.
class SortedSamOutput final : public BamConverter {
 public:
  explicit SortedSamOutput(JobQueue& queue) : queue_(queue) {}

  bool WritesCram() const override { return false; }

  // Also makes the merge tasks write text.
  absl::StatusOr<std::string> ConvertHeader(std::string_view bam) const override {
    FF_ASSIGN_OR_RETURN(std::string text, PrintBamHeader(bam));
    const proto::StoredBytes header = queue_.StoreSetting(text);
    queue_.UpdateSettings([&](proto::JobSettings& job) { *job.mutable_sam_header() = header; });
    return text;
  }

  absl::StatusOr<std::string> ConvertRecords(std::string_view bam_records,
                                             const proto::CramInput& /*input*/) const override {
    return absl::InternalError(
        absl::StrFormat("%d bytes of records have bypassed --sort", bam_records.size()));
  }

 private:
  JobQueue& queue_;
};

}  // namespace flockfork
