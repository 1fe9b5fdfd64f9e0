#pragma once

#include <filesystem>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// The socket of map/control_protocol.h, in a new directory that only the user can access.
class ControlSocket {
 public:
  // Uses the first of TMPDIR, /tmp, /var/tmp and /dev/shm that can hold a socket.
  absl::Status CreateSocket();
  void RemoveSocket() const;

  std::string GetPath() const { return directory_ / "socket"; }
  absl::StatusOr<UniqueFd> AcceptConnection() const;

 private:
  absl::Status CreateSocketIn(const std::filesystem::path& parent_directory);

  std::filesystem::path directory_;
  UniqueFd listener_;
};

}  // namespace flockfork
