#include "local/host_directories.h"

#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include "process/mounts.h"

namespace flockfork {
namespace {

std::filesystem::path GetSourcePath(const Node& node, size_t index) {
  return node.directory / absl::StrCat("directory", index);
}

}  // namespace

absl::StatusOr<std::vector<std::string>> CreateMountPoints(
    const std::vector<std::string>& paths, const std::filesystem::path& pool_directory) {
  std::vector<std::string> mount_points;
  for (const std::string& path : paths) {
    if (std::error_code error; !std::filesystem::create_directories(path, error) && error) {
      return absl::ErrnoToStatus(error.value(), "cannot create --host-directory " + path);
    }
    const std::string mount_point = std::filesystem::canonical(path);
    const auto overlaps = [&](const std::string& other) {
      return IsWithin(other, mount_point) || IsWithin(mount_point, other);
    };
    if (IsWithin(canonical(pool_directory).native(), mount_point) ||
        std::ranges::any_of(mount_points, overlaps)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "--host-directory %s overlaps another one, or contains %s; choose a separate directory",
          path, kPoolVariable));
    }
    mount_points.push_back(mount_point);
  }
  return mount_points;
}

// Running processes keep a directory mounted, so it is never replaced.
void ResetHostDirectories(const PoolLayout& layout, const Node& node) {
  for (size_t index = 0; !node.is_store && index < layout.GetHostDirectories().size(); ++index) {
    const std::filesystem::path path = GetSourcePath(node, index);
    create_directory(path);
    permissions(path, std::filesystem::perms::all | std::filesystem::perms::sticky_bit);
    for (const auto& entry : std::filesystem::directory_iterator(path)) remove_all(entry);
  }
}

absl::Status EnterHostDirectories(const PoolLayout& layout, const Node& node) {
  if (node.is_store || layout.GetHostDirectories().empty()) return absl::OkStatus();
  std::error_code error;
  if (equivalent(GetSourcePath(node, 0), layout.GetHostDirectories().front(), error))
    return absl::OkStatus();
  const std::string working_directory = std::filesystem::current_path(error);
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
    return MakeErrnoError(
        "a pool with --host-directory needs root to start a program on a host; "
        "start it with `sudo -E flockfork local exec %s -- setpriv ...`",
        node.name);
  }
  for (size_t index = 0; const std::string& path : layout.GetHostDirectories()) {
    if (mount(GetSourcePath(node, index++).c_str(), path.c_str(), nullptr, MS_BIND, nullptr) != 0) {
      return MakeErrnoError("cannot mount the directory of %s on %s", node.name, path);
    }
    if (IsWithin(working_directory, path) && chdir(working_directory.c_str()) != 0) {
      return MakeErrnoError("cannot change to %s on %s", working_directory, node.name);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
