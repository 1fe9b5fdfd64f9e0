#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/unique_fd.h"
#include "map/control_protocol.h"
#include "map/input/input_file.h"
#include "map/job_state.h"

namespace flockfork {

// Answers the shim's requests (map/control_protocol.h) and records their effects in `state`.
class ControlServer {
 public:
  // `inputs` and `state` must outlive the server.
  ControlServer(std::span<const InputFile> inputs, JobState& state)
      : inputs_(inputs), state_(state) {}

  // Creates the socket in a new directory that only the user can access, and returns its path.
  absl::StatusOr<std::string> CreateSocket();
  void RemoveSocket() const;

  // Returns only with an error.
  absl::Status ServeRequests();

  // These two need the fork to be reported. The first returns once the parent has ended, and the
  // second lets it exit with status 0.
  void WaitForParentExit() const;
  void ReleaseParent() const;

  // Valid from the report of the fork until ReleaseParent.
  std::filesystem::path GetParentWorkingDirectory() const;

 private:
  absl::Status ServeConnection(UniqueFd connection);
  absl::Status HandleAnnounceFork(UniqueFd attached_fd);
  std::string HandleGetSlice(const map_protocol::Request& request) const;
  void HandleReportProgress(const map_protocol::Request& request);

  std::span<const InputFile> inputs_;
  JobState& state_;
  std::filesystem::path directory_;
  UniqueFd listener_;
  UniqueFd parent_stdout_read_end_;
  UniqueFd parent_connection_;
};

}  // namespace flockfork
