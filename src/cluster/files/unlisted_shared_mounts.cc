#include "cluster/files/unlisted_shared_mounts.h"

#include <absl/strings/escaping.h>

#include <set>

#include "checkpoint/files/file_writers.h"
#include "cluster/files/written_files.h"
#include "process/kernel_time.h"
#include "process/mounts.h"
#include "protocol/view_inode.h"
#include "restore/confinement/mount_tree.h"

namespace flockfork {
namespace {

// Machines that were installed from one disk image have equal directories too, but none that has
// changed since they booted.
bool IsHostDirectory(int served_root_fd, const std::string& path, const std::string& host_path) {
  const absl::StatusOr<UniqueFd> served_directory = OpenWithoutLinks(served_root_fd, path);
  struct stat served {};
  if (!served_directory.ok() || fstat(served_directory->Get(), &served) != 0) return false;
  const UniqueFd host_directory(open(host_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  struct stat own {};
  if (fstat(host_directory.Get(), &own) != 0) return false;
  const int64_t change_time_ns = ToNanoseconds(own.st_ctim);
  const int64_t boot_time_ns =
      ToNanoseconds(ReadClock(CLOCK_REALTIME)) - ToNanoseconds(ReadClock(CLOCK_BOOTTIME));
  return GetComparableInode(served.st_ino) == GetComparableInode(own.st_ino) &&
         ToNanoseconds(served.st_ctim) == change_time_ns &&
         (change_time_ns > boot_time_ns ||
          GetFileSystemKind(host_directory.Get()) == FileSystemKind::kOther);
}

}  // namespace

absl::Status CheckWritesToSharedMounts(const ProcessView& view) {
  if (view.serves_all_mounts) return absl::OkStatus();
  std::set<std::string> checked_paths;
  absl::Status result;
  const auto check_entry = [&](const PrivateLayers::Entry& entry) {
    if (!entry.layer.is_served || !IsWrittenFile(entry)) return absl::OkStatus();
    const proto::Mount& mount = FindPlannedMount(view.plan, entry.path)->mount;
    // The file's own directory can be new, or have changed since the fork.
    for (auto path = std::filesystem::path(entry.path).parent_path();
         !mount.host_path().empty() && path != "/" &&
         IsWithin(path.native(), mount.mount_point()) && !IsTemporaryDirectory(path) &&
         checked_paths.insert(path).second;
         path = path.parent_path()) {
      const std::string host_path =
          RebasePath(path.native(), mount.mount_point(), mount.host_path());
      if (!IsHostDirectory(entry.layer.lower_directory.Get(), path, host_path)) continue;
      return result = absl::FailedPreconditionError(absl::StrFormat(
                 "the clone has written %s, which would not arrive: its host shares %s with the "
                 "parent's on a file system of an unknown type; add that file system to "
                 "files.host_paths",
                 absl::CHexEscape(entry.path), absl::CHexEscape(host_path)));
    }
    return absl::OkStatus();
  };
  // A running process can delete an entry during the walk.
  constexpr int kMaxWalkCount = 4;
  for (int walk_count = 0; walk_count < kMaxWalkCount; ++walk_count) {
    if (view.layers.VisitEntries(check_entry).ok() || !result.ok()) break;
  }
  return result;
}

}  // namespace flockfork
