#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/unique_fd.h"
#include "map/control_protocol.h"
#include "map/input/input_file.h"
#include "map/job_state.h"
#include "map/profiles/profile_evaluation.h"

namespace flockfork {

// Answers the shim's requests (map/control_protocol.h) and records their effects in `state`.
class ControlServer {
 public:
  // The arguments must outlive the server.
  ControlServer(std::span<const InputFile> inputs, std::span<const ShimInput> shim_inputs,
                const ProfileOptions& profile_options, JobState& state)
      : inputs_(inputs),
        shim_inputs_(shim_inputs),
        profile_options_(profile_options),
        state_(state) {}

  // Creates the socket in a new directory that only the user can access, and returns its path. The
  // directory is in the first of TMPDIR, /tmp, /var/tmp and /dev/shm that can hold a socket.
  absl::StatusOr<std::string> CreateSocket();
  void RemoveSocket() const;

  // Returns only with an error.
  absl::Status ServeRequests();

  // Makes the ready parent fork one clone for each of `samples`, or the job's clones if there are
  // no samples. Returns once the state has the fork's ID, or with the job's error.
  absl::Status ForkParent(std::span<const InputTexts> samples, uint32_t fork_timeout_ms) const;

  // Returns once no fork is in progress whose ID the state lacks, or after a timeout.
  void WaitForForkOutcome() const;

  // These two need the fork to be reported. The first returns once the parent has ended, and the
  // second lets it exit with status 0.
  void WaitForParentExit() const;
  void ReleaseParent() const;

  // Valid from the report of the fork until ReleaseParent.
  std::filesystem::path GetParentWorkingDirectory() const;

 private:
  absl::StatusOr<std::string> CreateSocketIn(const std::filesystem::path& parent_directory);
  absl::StatusOr<ProcessDescription> DescribePeer(int connection_fd) const;
  absl::Status ServeConnection(UniqueFd connection);
  absl::Status HandleAnnounceFork(int connection_fd, UniqueFd attached_fd);
  absl::StatusOr<std::string> HandleGetPolicy(int connection_fd) const;
  std::string HandleGetSlice(const map_protocol::Request& request) const;
  void HandleReportProgress(const map_protocol::Request& request);

  std::span<const InputFile> inputs_;
  std::span<const ShimInput> shim_inputs_;
  const ProfileOptions& profile_options_;
  JobState& state_;
  std::filesystem::path directory_;
  UniqueFd listener_;
  UniqueFd parent_stdout_read_end_;
  UniqueFd parent_connection_;
};

}  // namespace flockfork
