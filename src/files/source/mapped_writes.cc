#include "files/source/mapped_writes.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <set>

#include "process/file_identity.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// A file server could block the call, and memory has no writeback.
constexpr absl::string_view kDiskTypes[] = {"btrfs", "ext4", "f2fs", "xfs"};

bool IsWritableDiskFile(const ProcMapping& mapping, const MountTable& mounts) {
  return mapping.is_shared && (mapping.protection & PROT_WRITE) != 0 &&
         mapping.name.starts_with('/') && !mapping.name.ends_with(" (deleted)") &&
         std::ranges::count(kDiskTypes, mounts.FindMount(mapping.name).file_system_type) > 0;
}

}  // namespace

void ProtectSharedMappings(std::span<const pid_t> pids, const MountTable& mounts) {
  std::set<std::string> protected_paths;
  for (const pid_t pid : pids) {
    for (const ProcMapping& mapping :
         ReadMappings(pid, "maps").value_or(std::vector<ProcMapping>())) {
      if (!IsWritableDiskFile(mapping, mounts) || protected_paths.contains(mapping.name)) continue;
      const absl::StatusOr<UniqueFd> link = OpenProcFile(
          pid, absl::StrFormat("map_files/%x-%x", mapping.range.address, mapping.range.GetEnd()),
          O_PATH);
      if (struct stat status{};
          !link.ok() || !ReadFileStatus(link->Get(), status) || !S_ISREG(status.st_mode)) {
        continue;
      }
      protected_paths.insert(mapping.name);
      sync_file_range(ReopenFile(link->Get(), O_RDONLY | O_NONBLOCK).Get(), /*offset=*/0,
                      /*count=*/0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE);
    }
  }
}

}  // namespace flockfork
