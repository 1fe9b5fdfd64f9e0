#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "job_files/job_file_lease.h"
#include "storage/credential_source.h"
#include "storage/data_path.h"
#include "storage/input_stream.h"
#include "storage/storage_access.h"
#include "storage/url_input.h"

namespace flockfork {

// Returns whether the lane `path` is "-", a descriptor link, a FIFO or a device.
bool IsStreamInput(const std::string& path);

// On every data path, hosts that lack the file of a reference read it from the controller's host.
enum class InputRole { kLane, kReference };

// A controller's access to the inputs and outputs of its job. Thread-safe.
class JobStorage {
 public:
  JobStorage(DataPath data_path, std::shared_ptr<CredentialSource> credentials,
             JobFileClient job_files, Duration job_file_lifetime = kDefaultJobFileLifetime)
      : data_path_(data_path),
        credentials_(std::move(credentials)),
        lease_(std::move(job_files), job_file_lifetime) {}

  DataPath GetDataPath() const { return data_path_; }
  // For a detached job, whose clones have the groups and mounts of an earlier capture: with
  // DataPath::kDirect, this process then serves the inputs that they lack. Call it first.
  void EnableInputFallback() { has_input_fallback_ = true; }
  JobFileLease& GetLease() { return lease_; }
  // These two can be renewed, so call them for each task and operation.
  proto::StorageCredentials GetCredentials() const { return credentials_->GetCredentials(); }
  StorageAccess GetAccess() const { return {GetCredentials(), lease_.GetClient()}; }

  // Returns the location of the lane `name`, whose version the first call fixes. Returns nothing if
  // only this process can read the lane, as for a stream, a URL for OpenUrlStream, or a file that
  // the daemon does not accept.
  absl::StatusOr<std::optional<proto::Location>> ResolveInput(const std::string& name,
                                                              InputRole role = InputRole::kLane);
  // Returns the version of that lane, without names or secrets, for a later controller. Fails if
  // the lane has none, or another one than `earlier_version`, unless that is null. Call it before
  // the first read, which then uses `earlier_version` among those of the mirrors of a URL.
  absl::StatusOr<std::string> ConfirmInputVersion(const std::string& name,
                                                  const std::string* earlier_version,
                                                  InputRole role = InputRole::kLane);
  // Fails if `fd` is not the file that ResolveInput has opened for the lane `path`.
  absl::Status CheckInputDescriptor(const std::string& path, int fd);
  // Returns the descriptor of that file, or -1 if the lane `name` has none.
  int GetInputDescriptor(const std::string& name);
  // Returns whether ResolveInput has returned nothing for any lane.
  bool HasInputWithoutLocation();

  // Each stream starts at the first byte. It must not outlive this object.
  absl::StatusOr<std::unique_ptr<InputStream>> OpenUrlStream(const std::string& url,
                                                             InputRole role = InputRole::kLane);

  // Fails if a file of ResolveInput has changed. Call it after the last read, before the commit.
  absl::Status CheckInputs();
  // Fails if hosts need the path of such a file, and it no longer leads to that version.
  absl::Status CheckInputPaths();

  // Otherwise this process writes all parts itself.
  bool AllowsHostWrites(const proto::Destination& destination) const {
    return data_path_ != DataPath::kSubmitter && !destination.s3_upload().has_private_server();
  }

 private:
  struct Input {
    std::optional<proto::Location> location;
    UrlDescription url_description;
    // Of a regular file.
    UniqueFd fd;
    proto::Location file_version;
  };

  absl::StatusOr<Input*> FindInput(const std::string& name, InputRole role);
  absl::StatusOr<Input> OpenUrl(const std::string& url) const;
  absl::StatusOr<Input> OpenFile(const std::string& path, InputRole role);

  const DataPath data_path_;
  const std::shared_ptr<CredentialSource> credentials_;
  bool has_input_fallback_ = false;
  absl::Mutex mutex_;
  std::map<std::string, Input> inputs_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Input> references_ ABSL_GUARDED_BY(mutex_);
  JobFileLease lease_;  // Uses the descriptors of those two.
};

}  // namespace flockfork
