#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/socket_io.h"
#include "base/status.h"

namespace flockfork {

// Binds a Unix socket of `type` that only the caller's user can use, replacing any file at `path`.
inline absl::StatusOr<UniqueFd> BindPrivateSocket(const std::filesystem::path& path, int type) {
  sockaddr_un address{};
  if (const int error = MakeUnixAddress(path.c_str(), address); error != 0) {
    return absl::ErrnoToStatus(-error, path.string());
  }
  unlink(path.c_str());
  UniqueFd socket_fd(socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  // On Linux, bind gives the file the mode of the socket.
  if (fchmod(socket_fd.Get(), 0600) != 0 ||
      bind(socket_fd.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return MakeErrnoError("cannot bind %s", path.string());
  }
  return socket_fd;
}

}  // namespace flockfork
