#include "daemon/container_socket.h"

#include <sys/stat.h>
#include <unistd.h>

namespace flockfork {

absl::Status LinkContainerSocket(const DaemonConfig& config) {
  const std::filesystem::path directory = config.runtime_directory / kContainerDirectoryName;
  const std::filesystem::path guest_path = directory / kGuestSocketName;
  const std::filesystem::path admin_path = directory / kAdminSocketName;
  unlink(guest_path.c_str());
  unlink(admin_path.c_str());
  // Commands look for the admin socket beside the guest socket. The symbolic link resolves only in
  // a container that has the whole runtime directory.
  if ((mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST) ||
      chmod(directory.c_str(), 0755) != 0 ||
      link(config.GetGuestSocketPath().c_str(), guest_path.c_str()) != 0 ||
      symlink(absl::StrCat("../", kAdminSocketName).c_str(), admin_path.c_str()) != 0) {
    return MakeErrnoError("linking the sockets into %s failed", directory.native());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
