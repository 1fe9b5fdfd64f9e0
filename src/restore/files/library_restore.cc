#include "restore/files/library_restore.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "process/kernel_time.h"
#include "protocol/view_inode.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr size_t kFileIdBytes = sizeof(dev_t) + sizeof(ino_t);
static_assert(offsetof(struct stat, st_dev) == 0 && offsetof(struct stat, st_ino) == sizeof(dev_t));

// All clients of these file systems get a file's inode number from the server.
constexpr absl::string_view kServerInodeTypes[] = {"fuse.glusterfs", "gpfs", "lustre", "nfs",
                                                   "nfs4"};

// Returns the device number of `path` if the clone has the parent's export of such a file system
// there. A lookup would block the restore for as long as the file server does not respond.
std::optional<dev_t> FindNetworkDevice(const std::string& path, const ViewPlan& plan,
                                       const MountTable& clone_mounts) {
  const PlannedMount* const planned = FindPlannedMount(plan, path);
  if (planned == nullptr || clone_mounts.GetMounts().empty()) return std::nullopt;
  const MountEntry& mount = clone_mounts.FindMount(path);
  if (std::ranges::count(kServerInodeTypes, mount.file_system_type) == 0 ||
      mount.mount_point != planned->mount.mount_point() || planned->mount.network_key().empty() ||
      clone_mounts.GetKeys(mount.mount_point).network_key != planned->mount.network_key()) {
    return std::nullopt;
  }
  const std::pair<std::string, std::string> numbers =
      absl::StrSplit(mount.device, absl::ByAnyChar(": "));
  return makedev(ParseNumber(numbers.first), ParseNumber(numbers.second));
}

// A host's own /usr has other inode numbers than the parent's.
bool IsSameLibrary(const proto::LoadedLibrary& library, const struct stat& status) {
  return S_ISREG(status.st_mode) &&
         (GetComparableInode(status.st_ino) == GetComparableInode(library.inode()) ||
          (std::cmp_equal(status.st_size, library.size_bytes()) &&
           ToNanoseconds(status.st_mtim) == library.modification_time_ns()));
}

}  // namespace

absl::Status RestoreLibraryIds(const proto::Descriptor& descriptor, const ViewPlan& plan, pid_t pid,
                               Restorer& restorer) {
  const auto& libraries = descriptor.loaded_libraries();
  if (libraries.empty()) return absl::OkStatus();
  std::vector<struct stat> statuses(libraries.size());
  FF_ASSIGN_OR_RETURN(const std::string mountinfo, ReadProcFile(pid, "mountinfo"));
  const MountTable clone_mounts(mountinfo);
  for (int index = 0; index < libraries.size(); ++index) {
    if (const auto device = FindNetworkDevice(libraries[index].path(), plan, clone_mounts)) {
      statuses[index] = {.st_dev = *device, .st_ino = libraries[index].inode(), .st_mode = S_IFREG};
    }
  }
  const size_t size_bytes = std::span(statuses).size_bytes();
  const uint64_t statuses_address =
      restorer.PushBytes({reinterpret_cast<const char*>(statuses.data()), size_bytes});
  const auto get_status_address = [&](int index) {
    return statuses_address + index * sizeof(struct stat);
  };
  for (int index = 0; index < libraries.size(); ++index) {
    if (S_ISREG(statuses[index].st_mode)) continue;
    restorer.GetProgram().AddOptionalCall(SYS_lstat, restorer.PushString(libraries[index].path()),
                                          get_status_address(index));
  }
  FF_RETURN_IF_ERROR(restorer.Run().status());
  FF_RETURN_IF_ERROR(
      restorer.GetThreads().front().ReadMemory(statuses_address, statuses.data(), size_bytes));
  const auto push_vector = [&](uint64_t address) {
    return restorer.PushValue(iovec{reinterpret_cast<void*>(address), kFileIdBytes});
  };
  // Unlike a write by the daemon, the clone's own ends with it if the page never arrives.
  for (int index = 0; index < libraries.size(); ++index) {
    if (!IsSameLibrary(libraries[index], statuses[index])) continue;
    const uint64_t source_address = push_vector(get_status_address(index));
    restorer.GetProgram().AddOptionalCall(SYS_process_vm_writev, descriptor.threads(0).tid(),
                                          source_address, 1,
                                          push_vector(libraries[index].file_id_address()), 1, 0);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
