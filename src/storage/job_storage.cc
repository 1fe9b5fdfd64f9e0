#include "storage/job_storage.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "output/output_path.h"
#include "storage/shared_input.h"
#include "storage/url.h"
#include "storage/url_input.h"

namespace flockfork {

bool IsStreamInput(const std::string& path) {
  struct stat status {};
  return path == "-" || IsDescriptorLink(ResolveOutputPath(path).value_or(path)) ||
         (stat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode));
}

absl::StatusOr<std::optional<proto::Location>> JobStorage::ResolveInput(const std::string& name,
                                                                        InputRole role) {
  FF_ASSIGN_OR_RETURN(const Input* const input, FindInput(name, role));
  return input->location;
}

absl::StatusOr<std::string> JobStorage::ConfirmInputVersion(const std::string& name,
                                                            const std::string* earlier_version,
                                                            InputRole role) {
  FF_ASSIGN_OR_RETURN(Input* const input, FindInput(name, role));
  if (!input->fd.IsValid() && !input->url_description.supports_ranges) {
    return absl::UnavailableError(absl::StrFormat(
        "input %s has changed into a stream, which has no version", RedactUrl(name)));
  }
  proto::Location version = IsUrl(name) ? input->url_description.location : input->file_version;
  version.clear_name();
  if (version.has_shared_file()) version.mutable_shared_file()->clear_path();
  if (earlier_version == nullptr) return version.SerializeAsString();

  proto::Location earlier;
  earlier.ParseFromString(*earlier_version);
  if (!IsUrl(name)) {
    earlier.set_name(name);
    *earlier.mutable_shared_file()->mutable_path() = input->file_version.shared_file().path();
    FF_RETURN_IF_ERROR(CheckFileIdentity(earlier, input->fd.Get()));
  } else {
    UrlDescription description = input->url_description;
    FF_RETURN_IF_ERROR(SelectUrlVersion(earlier, description, GetAccess()));
    const absl::MutexLock lock(&mutex_);
    input->url_description = description;
    if (input->location.has_value()) input->location = description.location;
  }
  return *earlier_version;
}

absl::Status JobStorage::CheckInputDescriptor(const std::string& path, int fd) {
  FF_ASSIGN_OR_RETURN(const Input* const input, FindInput(path, InputRole::kLane));
  return input->fd.IsValid() ? CheckFileIdentity(input->file_version, fd) : absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<InputStream>> JobStorage::OpenUrlStream(const std::string& url,
                                                                       InputRole role) {
  FF_ASSIGN_OR_RETURN(const Input* const input, FindInput(url, role));
  return flockfork::OpenUrlStream(input->url_description, [this] { return GetAccess(); });
}

int JobStorage::GetInputDescriptor(const std::string& name) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = inputs_.find(name);
  return entry == inputs_.end() ? -1 : entry->second.fd.Get();
}

bool JobStorage::HasInputWithoutLocation() {
  const absl::MutexLock lock(&mutex_);
  return std::ranges::any_of(inputs_, [](const auto& entry) { return !entry.second.location; });
}

absl::Status JobStorage::CheckInputs() {
  const absl::MutexLock lock(&mutex_);
  for (const auto* const inputs : {&inputs_, &references_}) {
    for (const auto& [name, input] : *inputs) {
      if (input.fd.IsValid())
        FF_RETURN_IF_ERROR(CheckFileVersion(input.file_version, input.fd.Get()));
    }
  }
  return absl::OkStatus();
}

absl::Status JobStorage::CheckInputPaths() {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [name, input] : inputs_) {
    if (input.fd.IsValid() && data_path_ == DataPath::kDirect) {
      FF_RETURN_IF_ERROR(ReadSharedFile(input.file_version, /*offset=*/0, {}));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<JobStorage::Input*> JobStorage::FindInput(const std::string& name, InputRole role) {
  const absl::MutexLock lock(&mutex_);
  std::map<std::string, Input>& inputs = role == InputRole::kLane ? inputs_ : references_;
  if (!inputs.contains(name)) {
    FF_ASSIGN_OR_RETURN(inputs[name], IsUrl(name) ? OpenUrl(name) : OpenFile(name, role));
  }
  return &inputs.at(name);
}

absl::StatusOr<JobStorage::Input> JobStorage::OpenUrl(const std::string& url) const {
  Input input;
  FF_ASSIGN_OR_RETURN(input.url_description, DescribeUrl(url, GetAccess()));
  const UrlDescription& description = input.url_description;
  if (description.supports_ranges && !description.has_private_server &&
      data_path_ != DataPath::kSubmitter) {
    input.location = description.location;
  }
  return input;
}

absl::StatusOr<JobStorage::Input> JobStorage::OpenFile(const std::string& path, InputRole role) {
  Input input;
  if (IsStreamInput(path)) return input;
  input.fd.Reset(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!input.fd.IsValid()) return MakeErrnoError("cannot open input %s", path);
  FF_ASSIGN_OR_RETURN(input.file_version, DescribeSharedFile(path, input.fd.Get()));
  // A file of procfs or of some FUSE file systems has bytes beyond its size of 0.
  if (char byte = 0; input.file_version.size_bytes() == 0 && read(input.fd.Get(), &byte, 1) != 0) {
    return Input();
  }
  proto::Location& location = input.location.emplace(input.file_version);
  if (data_path_ == DataPath::kSubmitter) location.clear_shared_file();
  if (data_path_ == DataPath::kDirect && role == InputRole::kLane) {
    location.set_is_direct(true);
    if (!has_input_fallback_) return input;
    const absl::StatusOr<proto::JobFileName> job_file = lease_.PublishFile(input.fd.Get());
    if (job_file.ok()) *location.mutable_job_file() = *job_file;
    return input;
  }
  const absl::StatusOr<proto::JobFileName> job_file = lease_.PublishFile(input.fd.Get());
  if (absl::IsUnavailable(job_file.status())) return job_file.status();
  if (job_file.ok()) {
    *location.mutable_job_file() = *job_file;
  } else {
    input.location.reset();  // For example, a user's FUSE mount denies access to root.
  }
  return input;
}

}  // namespace flockfork
