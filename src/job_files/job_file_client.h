// A job file belongs to one job on one host. It outlives the process that wrote it, and a restart
// of the host's daemon. It has no replica and is never synchronized, so it can vanish at any time,
// and have other bytes after a power loss: a reader must check a digest.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "job_files/job_file_limits.h"
#include "proto/job_files.pb.h"

namespace flockfork {

struct JobFile {
  proto::JobFileName name;
  UniqueFd fd;                       // Open for reading and writing, at offset 0.
  uint64_t min_free_disk_bytes = 0;  // The writer must leave that much, as WriteToSpoolFile does.
};

struct JobFileLosses {
  std::set<std::string> unreachable_hosts;
  std::set<uint64_t> missing_file_ids;  // Absent, too short or unreadable.
};

struct JobFileReadOptions {
  // For each request of up to 4 MiB. Within it, the restart of a daemon only delays the read.
  Duration timeout = 10s;
  std::stop_token stop_token;
  JobFileLosses* losses = nullptr;      // If not null, receives the causes of a DataLoss error.
  std::set<std::string> skipped_hosts;  // These count as unreachable without a request.
};

// Reaches one job's files on all hosts through the daemon of this host. Only a process with the
// same user and token finds them. Errors are DataLoss if files are lost, and Unavailable if this
// host's daemon cannot serve the call. Copyable and thread-safe.
class JobFileClient {
 public:
  static std::string GenerateToken();

  // `socket_path` is the guest socket.
  JobFileClient(std::string socket_path, std::string token)
      : socket_path_(std::move(socket_path)), token_(std::move(token)) {}

  const std::string& GetToken() const { return token_; }

  // Creates an empty file with a random ID on this host.
  absl::StatusOr<JobFile> CreateFile() const;
  // Opens this host's file `file_id`, which lacks kPublishedJobFileBit. Creates it if necessary.
  absl::StatusOr<JobFile> OpenFile(uint64_t file_id) const;
  // Gives the regular file `fd` a name until the daemon restarts. JobFileLease outlasts that.
  absl::StatusOr<proto::JobFileName> PublishFile(int fd, uint64_t file_id) const;

  // Fills `destination`, whose size is the sum of theirs, with `extents` in their order. They can
  // be on any hosts, which are asked concurrently.
  absl::Status ReadExtents(std::span<const proto::JobFileExtent> extents,
                           std::span<char> destination,
                           const JobFileReadOptions& options = {}) const;
  absl::StatusOr<std::string> ReadFile(const proto::JobFileName& name,
                                       const JobFileReadOptions& options = {}) const;

  // These two wait for no other host, and ignore errors: files expire, and losses show in reads.
  void RemoveFiles(std::span<const proto::JobFileName> names) const;
  // Keeps the job's files on `hosts` for at least `lifetime`, or deletes them if that is 0. An
  // empty name is this host.
  void SetLifetime(const std::set<std::string>& hosts, Duration lifetime) const;

  // Returns OK if `host`, which is not this one, has the mount, and NotFound if it lacks it.
  absl::Status CheckMount(const std::string& host,
                          const proto::JobFileRequest::MountQuery& query) const;

 private:
  struct ReadCall;

  absl::StatusOr<UniqueFd> SendRequest(proto::JobFileRequest request, int attached_fd = -1) const;
  absl::StatusOr<proto::JobFileReply> CallDaemon(proto::JobFileRequest request,
                                                 int attached_fd = -1,
                                                 UniqueFd* received_fd = nullptr) const;
  absl::Status RunRead(ReadCall& call, const JobFileReadOptions& options) const;
  absl::StatusOr<proto::JobFileReply> TryRead(ReadCall& call, Duration timeout,
                                              const std::stop_token& stop_token) const;

  std::string socket_path_;
  std::string token_;
};

}  // namespace flockfork
