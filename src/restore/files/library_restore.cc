#include "restore/files/library_restore.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <span>
#include <utility>

#include "process/kernel_time.h"
#include "protocol/view_inode.h"

namespace flockfork {
namespace {

constexpr size_t kFileIdBytes = sizeof(dev_t) + sizeof(ino_t);
static_assert(offsetof(struct stat, st_dev) == 0 && offsetof(struct stat, st_ino) == sizeof(dev_t));

// A host's own /usr has other inode numbers than the parent's.
bool IsSameLibrary(const proto::LoadedLibrary& library, const struct stat& status) {
  return S_ISREG(status.st_mode) &&
         (GetComparableInode(status.st_ino) == GetComparableInode(library.inode()) ||
          (std::cmp_equal(status.st_size, library.size_bytes()) &&
           ToNanoseconds(status.st_mtim) == library.modification_time_ns()));
}

}  // namespace

absl::Status RestoreLibraryIds(const proto::Descriptor& descriptor, Restorer& restorer) {
  const auto& libraries = descriptor.loaded_libraries();
  if (libraries.empty()) return absl::OkStatus();
  std::vector<struct stat> statuses(libraries.size());
  const size_t size_bytes = std::span(statuses).size_bytes();
  const uint64_t statuses_address = restorer.PushBytes(std::string(size_bytes, '\0'));
  const auto get_status_address = [&](int index) {
    return statuses_address + index * sizeof(struct stat);
  };
  for (int index = 0; index < libraries.size(); ++index) {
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
