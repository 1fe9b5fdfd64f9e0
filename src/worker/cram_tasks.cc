#include "worker/cram_tasks.h"

#include "genomics/alignments/encoder_process.h"
#include "job_output/stored_bytes.h"
#include "worker/job_settings.h"

namespace flockfork {
namespace {

struct JobReference {
  explicit JobReference(proto::CramPlan plan)
      : layout(std::move(*plan.mutable_reference())),
        sorted_header(std::move(*plan.mutable_sorted_header())) {}

  const ReferenceLayout layout;
  const proto::CramInput sorted_header;
  // Each task of an unsorted job needs nearly all bases, but no other task needs those of a range.
  ReferenceCache unsorted_cache{layout};
};

// A worker serves one job, so it reads the plan once.
absl::StatusOr<JobReference*> LoadJobReference(const proto::CramSettings& settings,
                                               const StorageAccess& access) {
  struct Cache {
    absl::Mutex mutex;
    std::optional<JobReference> reference ABSL_GUARDED_BY(mutex);
  };
  static auto* const cache = new Cache;
  const absl::MutexLock lock(&cache->mutex);
  if (cache->reference.has_value()) return &*cache->reference;
  FF_ASSIGN_OR_RETURN(const std::string bytes, LoadSetting(settings.plan(), access));
  proto::CramPlan plan;
  if (!plan.ParseFromString(bytes)) return absl::DataLossError("the job's CramPlan is invalid");
  return &cache->reference.emplace(std::move(plan));
}

}  // namespace

absl::StatusOr<CramPart> ConvertRangeToCram(const proto::CramSettings& settings,
                                            UniqueFd bam_records, proto::CramInput input,
                                            const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const JobReference* const reference, LoadJobReference(settings, access));
  const proto::CramInput& header = reference->sorted_header;
  *input.mutable_read_group_lines() = header.read_group_lines();
  for (proto::ReferenceSpan& span : *input.mutable_spans()) {
    // A later task has other @SQ lines only in a job that is about to fail.
    if (std::cmp_greater_equal(span.reference_id(), header.spans_size())) {
      return absl::FailedPreconditionError(
          absl::StrFormat("a record has the reference ID %d, but the header has %d @SQ lines",
                          span.reference_id(), header.spans_size()));
    }
    span.MergeFrom(header.spans(static_cast<int>(span.reference_id())));
  }
  input.set_builds_index(true);
  ReferenceCache cache(reference->layout);
  return ConvertToCram(std::move(bam_records), std::move(input), cache, access);
}

absl::Status ConvertOutputToCram(const TaskContext& context, const proto::CramSettings& settings,
                                 const proto::CramInput& input, proto::StoredBytes& output) {
  if (output.size_bytes() == 0) return absl::OkStatus();
  auto convert = [settings, input, bam = std::exchange(output, {})](
                     const StorageAccess& access) -> absl::StatusOr<std::string> {
    FF_ASSIGN_OR_RETURN(JobReference* const reference, LoadJobReference(settings, access));
    FF_ASSIGN_OR_RETURN(const std::string records, LoadBytes(bam, *access.job_files));
    FF_ASSIGN_OR_RETURN(UniqueFd file, CreateEncoderInput(records));
    FF_ASSIGN_OR_RETURN(CramPart part,
                        ConvertToCram(std::move(file), input, reference->unsorted_cache, access));
    return std::move(part.containers);
  };
  FF_ASSIGN_OR_RETURN(const std::string containers, context.RunUntilRedundant(std::move(convert)));
  output = EncodeBytes(containers, /*should_compress=*/false);
  return absl::OkStatus();
}

}  // namespace flockfork
