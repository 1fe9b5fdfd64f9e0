// `flockfork map --detach`.
#pragma once

#include "client/job_client.h"
#include "map/job/map_job.h"
#include "map/resident/remote_parent.h"
#include "proto/job_request.pb.h"

namespace flockfork {

struct DetachedSubmission {
  MapOptions options;
  proto::JobSummary summary;
  std::vector<std::string> arguments;  // Those that yield `options`, without its paths.
  std::string admin_socket_path;
  std::string guest_socket_path;
  // Is called at most once, while the process still has one thread.
  std::function<absl::StatusOr<std::shared_ptr<RemoteParent>>()> create_parent;
  // What a repeated key compares, besides the paths and the versions of the inputs.
  std::optional<std::string> parent_name;
  proto::ProgramIdentity command_identity;  // Counts only without a parent_name.
  std::vector<proto::OptionSetting> option_settings;
};

// Returns the key for a job's record, in which a hash replaces the secrets of a URL.
std::string RedactJobKey(const std::string& key);

// Returns the ID of the job that has the submission's key, or an empty string. A stored record can
// also have `given_key`, which is that key before its redaction. Returns AlreadyExists if that job
// has another request.
absl::StatusOr<std::string> FindJobByKey(const DetachedSubmission& submission,
                                         const std::string& given_key);

struct PreparedSubmission {
  proto::JobCall call;
  std::shared_ptr<RemoteParent> parent;  // Pins the image.
};

// Refuses what a detached job cannot do, and stores the image of a program.
absl::StatusOr<PreparedSubmission> PrepareSubmission(const DetachedSubmission& submission);

// Returns the job's ID once the pool has accepted it, or Unavailable if the outcome is unknown.
absl::StatusOr<std::string> SendSubmission(const DetachedSubmission& submission,
                                           const proto::JobCall& call);

}  // namespace flockfork
