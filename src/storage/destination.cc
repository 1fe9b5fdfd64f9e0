#include "storage/destination.h"

#include "output/cleanup_process.h"
#include "output/output_file.h"
#include "output/output_path.h"
#include "storage/s3_output.h"
#include "storage/shared_output.h"
#include "storage/url.h"

namespace flockfork {
namespace {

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
                      OutputFormatCheck::Create(destination.name(), /*allows_gzip=*/true));
  FF_RETURN_IF_ERROR(check.CheckText(bytes));
  return check.CheckEnd();
}

void AbortAbandonedUpload(const std::string& serialized_upload) {
  proto::AbandonedUpload upload;
  if (!upload.ParseFromString(serialized_upload)) return;
  AbortDestination(upload.destination(), {upload.credentials()}).IgnoreError();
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
  FF_RETURN_IF_ERROR(OutputFormatCheck::Create(name, /*allows_gzip=*/true).status());
  proto::Destination destination;
  destination.set_name(name);
  destination.set_epoch(options.epoch);
  destination.set_has_index(options.has_index);
  FF_RETURN_IF_ERROR(AddUrl(
      IsS3Url(name) ? BeginS3Output(destination, access) : BeginSharedOutput(destination), name));
  if (!options.outlives_process) ScheduleAbort(destination, access);
  return destination;
}

absl::StatusOr<proto::Destination> ProbeDestination(const std::string& name,
                                                    const StorageAccess& access) {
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

absl::Status CommitDestination(const proto::Destination& destination,
                               std::span<const proto::PartReceipt> parts, const OutputIndex& index,
                               const StorageAccess& access) {
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    FF_CHECK(parts[part_index].part_index() == part_index);
  }
  if (parts.empty()) FF_RETURN_IF_ERROR(CheckFormat(destination, ""));
  return FinishDestination(OpenStorage(destination, access)->CommitParts(parts, index),
                           destination);
}

absl::Status AbortDestination(const proto::Destination& destination, const StorageAccess& access) {
  if (destination.storage_case() == proto::Destination::STORAGE_NOT_SET) return absl::OkStatus();
  return FinishDestination(OpenStorage(destination, access)->DeleteParts(), destination);
}

absl::StatusOr<proto::Destination> TakeOverDestination(const proto::Destination& destination,
                                                       uint64_t epoch,
                                                       const StorageAccess& access) {
  proto::Destination successor = destination;
  successor.set_epoch(epoch);
  FF_RETURN_IF_ERROR(
      AddUrl(OpenStorage(destination, access)->TransferParts(successor), destination.name()));
  return successor;
}

absl::Status WriteWholeOutput(const std::string& name, std::string_view content,
                              const StorageAccess& access) {
  if (IsS3Url(name)) return AddUrl(PutS3Object(name, content, access), name);
  FF_ASSIGN_OR_RETURN(OutputFile file, OutputFile::Create(name));
  return file.CommitContent(content);
}

}  // namespace flockfork
