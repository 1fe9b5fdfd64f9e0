#include "storage/destination.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <thread>

#include "base/parallel.h"
#include "base/sleep.h"
#include "output/cleanup_process.h"
#include "output/output_format.h"
#include "output/output_path.h"
#include "storage/s3_output.h"
#include "storage/shared_output.h"
#include "storage/uploads/signal_deferral.h"
#include "storage/url.h"

namespace flockfork {
namespace {

constexpr size_t kRepairThreadCount = 4;
constexpr int kMaxRepairCount = 3;
// MinIO hides a part while a repeated write replaces it.
constexpr Duration kMissingPartTimeout = 10s;
constexpr Duration kMissingPartInterval = 200ms;

// Counts the uploads that may exist, and that the cleanup process does not know yet.
ABSL_CONST_INIT std::atomic<int> creation_count = 0;
ABSL_CONST_INIT std::atomic<bool> is_creation_stopped = false;

std::shared_ptr<CredentialSource>& GetCleanupCredentials() {
  static auto* const credentials = new std::shared_ptr<CredentialSource>;
  return *credentials;
}

std::unique_ptr<DestinationStorage> OpenStorage(const proto::Destination& destination,
                                                const StorageAccess& access) {
  return destination.has_s3_upload() ? OpenS3Output(destination, access)
                                     : OpenSharedOutput(destination);
}

// The errors of files already have their paths.
absl::Status AddUrl(const absl::Status& status, const std::string& name) {
  return IsS3Url(name) ? AddContext(status, "cannot write output " + name) : status;
}

// `bytes` are the first part.
absl::Status CheckFormat(const proto::Destination& destination, std::string_view bytes) {
  FF_ASSIGN_OR_RETURN(OutputFormatCheck check,
                      OutputFormatCheck::Create(destination.name(), /*is_encoded=*/true));
  FF_RETURN_IF_ERROR(check.CheckText(bytes));
  return check.CheckEnd();
}

void AbortAbandonedUpload(const std::string& serialized_upload) {
  proto::AbandonedUpload upload;
  if (!upload.ParseFromString(serialized_upload)) return;
  static const TimePoint start_time = Clock::now() + kPartWriteTimeout;
  std::this_thread::sleep_until(start_time);
  AbortDestination(upload.destination(), GetCleanupAccess(upload)).IgnoreError();
}

void ScheduleAbort(const proto::Destination& destination, const StorageAccess& access) {
  if (destination.has_shared_file()) {
    return ScheduleCleanup(destination.shared_file().staging_directory().path());
  }
  proto::AbandonedUpload upload;
  *upload.mutable_destination() = destination;
  *upload.mutable_credentials() = access.credentials;
  ScheduleCleanupCall(destination.s3_upload().object_id(), AbortAbandonedUpload,
                      upload.SerializeAsString());
}

absl::Status FinishDestination(const absl::Status& status, const proto::Destination& destination) {
  if (status.ok() && destination.has_s3_upload())
    CancelCleanup(destination.s3_upload().object_id());
  return AddUrl(status, destination.name());
}

// Continues after a part whose bytes are gone, but not after an error of the server.
absl::Status RewriteParts(const proto::Destination& destination,
                          const std::vector<proto::PartReceipt*>& parts,
                          const PartLoader& load_part, const StorageAccess& access) {
  const auto rewrite_part = [&](proto::PartReceipt& part) -> absl::Status {
    const absl::StatusOr<std::string> bytes =
        part.size_bytes() == 0 ? std::string() : load_part(part.part_index());
    if (!bytes.ok()) {
      return absl::DataLossError(absl::StrFormat("part %d is missing, and %s",
                                                 part.part_index() + 1, bytes.status().message()));
    }
    FF_CHECK(bytes->size() == part.size_bytes());
    FF_ASSIGN_OR_RETURN(*part.mutable_etag(),
                        OpenS3Output(destination, access)->WritePart(part.part_index(), 0, *bytes));
    return absl::OkStatus();
  };
  std::vector<absl::Status> statuses(parts.size());
  std::atomic<bool> is_refused = false;
  RunInParallel(parts.size(), kRepairThreadCount, [&](size_t index) {
    if (is_refused) return;
    statuses[index] = rewrite_part(*parts[index]);
    if (!statuses[index].ok() && !absl::IsDataLoss(statuses[index])) is_refused = true;
  });
  absl::Status status;
  for (const absl::Status& part_status : statuses) {
    if (!is_refused || !absl::IsDataLoss(part_status)) status.Update(part_status);
  }
  return status;
}

// With `is_damaged`, it writes all parts again if the server does not list them.
absl::Status RepairUpload(const proto::Destination& destination,
                          std::vector<proto::PartReceipt>& parts, bool is_damaged,
                          const PartLoader& load_part, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const std::optional<StoredParts> stored_parts,
                      ListS3Parts(destination, access));
  if (!stored_parts.has_value() && !is_damaged) return absl::OkStatus();
  std::vector<proto::PartReceipt*> lost_parts;
  for (proto::PartReceipt& part : parts) {
    // A part has one content. Under SSE-KMS, each write of it gives another ETag.
    if (stored_parts.has_value() && stored_parts->contains(part.part_index()) &&
        stored_parts->at(part.part_index()).size_bytes() == part.size_bytes()) {
      part.set_etag(stored_parts->at(part.part_index()).etag());
    } else {
      lost_parts.push_back(&part);
    }
  }
  return RewriteParts(destination, lost_parts, load_part, access);
}

absl::Status CommitUpload(const proto::Destination& destination,
                          std::vector<proto::PartReceipt> parts, const PartLoader& load_part,
                          const StorageAccess& access, const std::string& condition) {
  const std::unique_ptr<DestinationStorage> storage = OpenS3Output(destination, access, condition);
  if (parts.empty()) {  // An upload needs a part.
    FF_ASSIGN_OR_RETURN(*parts.emplace_back().mutable_etag(), storage->WritePart(0, 0, ""));
  }
  absl::Status status = storage->CommitParts(parts, {});
  const TimePoint deadline = Clock::now() + kMissingPartTimeout;
  for (int count = 0; absl::IsDataLoss(status) && load_part != nullptr; ++count) {
    if (count >= kMaxRepairCount && Clock::now() >= deadline) break;
    if (count > 0 && !SleepUnlessStopped(kMissingPartInterval, access.stop_token)) break;
    const absl::Status repair_status =
        RepairUpload(destination, parts, count < kMaxRepairCount, load_part, access);
    // A part that could not be written again may be intact.
    status = storage->CommitParts(parts, {});
    if (absl::IsDataLoss(status) && !repair_status.ok()) status = repair_status;
  }
  return status;
}

}  // namespace

bool IsStreamOutput(const std::string& name) {
  if (IsUrl(name)) return false;
  const std::filesystem::path real_path = ResolveOutputPath(name).value_or(name);
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(real_path, error);
  return name == "-" || IsDescriptorLink(real_path) || (exists(status) && !is_regular_file(status));
}

absl::StatusOr<proto::Destination> BeginDestination(const std::string& name,
                                                    const DestinationOptions& options,
                                                    const StorageAccess& access) {
  FF_RETURN_IF_ERROR(OutputFormatCheck::Create(name, /*is_encoded=*/true).status());
  proto::Destination destination;
  destination.set_name(name);
  destination.set_epoch(options.epoch);
  destination.set_has_index(options.has_index);
  std::optional<SignalDeferral> deferral;  // Only the reply has the ID that the abort needs.
  if (IsS3Url(name)) deferral.emplace();
  const int added_count = IsS3Url(name) ? 1 : 0;
  creation_count += added_count;
  const absl::Cleanup finish_creation = [added_count] { creation_count -= added_count; };
  if (is_creation_stopped) return absl::CancelledError();
  FF_RETURN_IF_ERROR(AddUrl(
      IsS3Url(name) ? BeginS3Output(destination, access) : BeginSharedOutput(destination), name));
  if (!options.outlives_process) ScheduleAbort(destination, access);
  return destination;
}

void StopDestinationCreation(Duration timeout) {
  constexpr Duration kPollInterval = 5ms;
  is_creation_stopped = true;
  for (const TimePoint deadline = Clock::now() + timeout;
       creation_count > 0 && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::StatusOr<proto::Destination> ProbeDestination(const std::string& name,
                                                    const StorageAccess& access) {
  const SignalDeferral deferral;  // The cleanup process may not exist yet.
  FF_ASSIGN_OR_RETURN(proto::Destination destination, BeginDestination(name, {}, access));
  FF_RETURN_IF_ERROR(AbortDestination(destination, access));
  return destination;
}

absl::StatusOr<proto::PartReceipt> WritePart(const proto::Destination& destination,
                                             uint32_t part_index, uint64_t offset,
                                             std::string_view bytes, const StorageAccess& access) {
  if (part_index == 0) FF_RETURN_IF_ERROR(CheckFormat(destination, bytes));
  const absl::StatusOr<std::string> etag =
      OpenStorage(destination, access)->WritePart(part_index, offset, bytes);
  FF_RETURN_IF_ERROR(AddUrl(etag.status(), destination.name()));
  proto::PartReceipt receipt;
  receipt.set_part_index(part_index);
  receipt.set_size_bytes(bytes.size());
  receipt.set_etag(*etag);
  return receipt;
}

absl::Status RepairParts(const proto::Destination& destination,
                         std::vector<proto::PartReceipt>& parts, const PartLoader& load_part,
                         const StorageAccess& access) {
  if (!destination.has_s3_upload() || parts.empty()) return absl::OkStatus();
  return AddUrl(RepairUpload(destination, parts, /*is_damaged=*/false, load_part, access),
                destination.name());
}

absl::Status CommitDestination(const proto::Destination& destination,
                               std::span<const proto::PartReceipt> parts, const OutputIndex& index,
                               const StorageAccess& access, const PartLoader& load_part,
                               const std::string& condition) {
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    FF_CHECK(parts[part_index].part_index() == part_index);
  }
  if (parts.empty()) FF_RETURN_IF_ERROR(CheckFormat(destination, ""));
  if (!destination.has_s3_upload()) return OpenSharedOutput(destination)->CommitParts(parts, index);
  return FinishDestination(
      CommitUpload(destination, {parts.begin(), parts.end()}, load_part, access, condition),
      destination);
}

absl::Status AbortDestination(const proto::Destination& destination, const StorageAccess& access) {
  if (destination.storage_case() == proto::Destination::STORAGE_NOT_SET) return absl::OkStatus();
  return FinishDestination(OpenStorage(destination, access)->DeleteParts(), destination);
}

absl::Status SealDestination(proto::Destination& destination) {
  return destination.has_shared_file() ? SealSharedOutput(destination) : absl::OkStatus();
}

absl::StatusOr<bool> FenceDestination(const proto::Destination& destination,
                                      const StorageAccess& access) {
  if (destination.storage_case() == proto::Destination::STORAGE_NOT_SET) return false;
  absl::StatusOr<bool> is_published = OpenStorage(destination, access)->FenceParts();
  FF_RETURN_IF_ERROR(FinishDestination(is_published.status(), destination));
  return is_published;
}

void SetCleanupCredentials(std::shared_ptr<CredentialSource> credentials) {
  GetCleanupCredentials() = std::move(credentials);
}

StorageAccess GetCleanupAccess(const proto::AbandonedUpload& upload) {
  const std::shared_ptr<CredentialSource>& source = GetCleanupCredentials();
  return {source == nullptr ? upload.credentials() : source->GetCredentials()};
}

}  // namespace flockfork
