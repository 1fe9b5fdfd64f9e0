#pragma once

#include <future>

#include "genomics/alignments/output_encoding.h"
#include "genomics/reference/reference_cache.h"
#include "map/job/job_queue.h"

namespace flockfork {

// The controller's part in a CRAM output. It reads the reference on a thread of its own, beside the
// program's load and the alignment. It must never be destroyed. Thread-safe.
class CramOutput final : public BamConverter {
 public:
  CramOutput(const MapOptions& options, JobQueue& queue);

  // Returns once the alignment tasks can be submitted. Those of a sort need no reference.
  absl::Status PrepareAlignTasks() const;

  bool WritesCram() const override { return true; }
  // For a sort, this also prepares the merge tasks.
  absl::StatusOr<std::string> ConvertHeader(std::string_view bam) const override;
  absl::StatusOr<std::string> ConvertRecords(std::string_view bam_records,
                                             const proto::CramInput& input) const override;

 private:
  struct Reference {
    std::unique_ptr<ReferenceLayout> layout;
    std::vector<std::string> md5_sums;
  };

  absl::StatusOr<Reference> ReadReference() const;
  absl::StatusOr<const Reference*> WaitForReference() const;
  void PublishPlan(const Reference& reference, proto::CramPlan plan) const;

  const MapOptions& options_;
  JobQueue& queue_;
  const std::shared_future<absl::StatusOr<Reference>> reference_;
};

}  // namespace flockfork
