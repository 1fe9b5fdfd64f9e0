#include "map/job/cram_output.h"

#include <absl/strings/str_join.h>

#include <filesystem>

#include "genomics/alignments/cram_conversion.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/reference/reference_scanner.h"
#include "map/job/result_key.h"
#include "storage/url.h"

namespace flockfork {

CramOutput::CramOutput(const MapOptions& options, JobQueue& queue)
    : options_(options), queue_(queue), reference_(std::async(std::launch::async, [this] {
        absl::StatusOr<Reference> reference = ReadReference();
        queue_.FailJob(reference.status());
        return reference;
      })) {}

absl::StatusOr<CramOutput::Reference> CramOutput::ReadReference() const {
  const std::string& name = options_.reference_path;
  absl::StatusOr<ScannedReference> scan = ScanReference(name, queue_.GetStorage());
  FF_RETURN_IF_ERROR(AddContext(scan.status(), "--reference " + RedactUrl(name)));
  return Reference{std::make_unique<ReferenceLayout>(std::move(scan->index)),
                   std::move(scan->md5_sums)};
}

absl::StatusOr<const CramOutput::Reference*> CramOutput::WaitForReference() const {
  FF_RETURN_IF_ERROR(reference_.get().status());
  return &*reference_.get();
}

void CramOutput::PublishPlan(const Reference& reference, proto::CramPlan plan) const {
  *plan.mutable_reference() = reference.layout->GetIndex();
  proto::CramSettings settings;
  *settings.mutable_plan() = queue_.StoreSetting(plan.SerializeAsString());
  settings.set_is_sorted(options_.is_sorted);
  settings.set_digest(ComputeResultKey(absl::StrJoin(plan.reference().sequence_names(), " ") +
                                       absl::StrJoin(reference.md5_sums, "") +
                                       plan.sorted_header().SerializeAsString()));
  queue_.UpdateSettings([&](proto::JobSettings& job) { *job.mutable_cram() = settings; });
}

absl::Status CramOutput::PrepareAlignTasks() const {
  if (options_.is_sorted) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const Reference* const reference, WaitForReference());
  PublishPlan(*reference, {});
  return absl::OkStatus();
}

absl::StatusOr<std::string> CramOutput::ConvertHeader(std::string_view bam) const {
  FF_ASSIGN_OR_RETURN(const Reference* const reference, WaitForReference());
  const std::string& name = options_.reference_path;
  std::error_code error;
  // A reader of the output would download a URL.
  const std::string path =
      IsUrl(name) || IsStreamInput(name) ? "" : std::filesystem::absolute(name, error);
  FF_ASSIGN_OR_RETURN(CramHeader header,
                      ConvertHeaderToCram(bam, *reference->layout, reference->md5_sums, path));
  if (options_.is_sorted) {
    proto::CramPlan plan;
    *plan.mutable_sorted_header() = std::move(header.fields);
    PublishPlan(*reference, std::move(plan));
  }
  return std::move(header.bytes);
}

absl::StatusOr<std::string> CramOutput::ConvertRecords(std::string_view bam_records,
                                                       const proto::CramInput& input) const {
  FF_ASSIGN_OR_RETURN(const Reference* const reference, WaitForReference());
  FF_ASSIGN_OR_RETURN(UniqueFd file, CreateEncoderInput(bam_records));
  ReferenceCache cache(*reference->layout);
  FF_ASSIGN_OR_RETURN(
      CramPart part, ConvertToCram(std::move(file), input, cache, queue_.GetStorage().GetAccess()));
  return std::move(part.containers);
}

}  // namespace flockfork
