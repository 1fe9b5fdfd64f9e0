#include "map/shim/launcher_descriptors.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "map/shim/descriptors.h"
#include "map/shim/merged_file_guard.h"

namespace flockfork {
namespace {

struct LauncherState {
  std::map<int, FileId> file_ids_by_fd;
  std::vector<LauncherDescriptor> claimed_descriptors;
};

LauncherState& GetLauncherState() {
  static auto* const state = new LauncherState;
  return *state;
}

bool IsWriteOnly(int fd) { return (fcntl(fd, F_GETFL) & O_ACCMODE) == O_WRONLY; }

}  // namespace

void RecordLauncherDescriptors() {
  const std::vector<int> fds = ListDescriptors().value_or(std::vector<int>());
  for (const int fd : fds) {
    struct stat status {};
    if (fd <= STDERR_FILENO || fcntl(fd, F_GETFD) != 0 || fstat(fd, &status) != 0 ||
        !(S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode))) {
      continue;
    }
    const FileId file_id{status.st_dev, status.st_ino};
    // The process can read what it writes, as with the jobserver of make(1).
    if (std::ranges::all_of(fds, [file_id](int other_fd) {
          return GetFileId(other_fd) != file_id || IsWriteOnly(other_fd);
        })) {
      GetLauncherState().file_ids_by_fd[fd] = file_id;
    }
  }
}

bool ClaimLauncherDescriptor(int fd) {
  LauncherState& state = GetLauncherState();
  const auto entry = state.file_ids_by_fd.find(fd);
  struct stat status {};
  if (entry == state.file_ids_by_fd.end() || GetFileId(fd) != entry->second || !IsWriteOnly(fd) ||
      fstat(fd, &status) != 0 || status.st_nlink == 0 ||
      IsMergedFile(AT_FDCWD, absl::StrCat("/proc/self/fd/", fd).c_str())) {
    return false;
  }
  state.claimed_descriptors.push_back({fd, GetDescriptorTarget(fd), S_ISFIFO(status.st_mode)});
  return true;
}

const std::vector<LauncherDescriptor>& GetLauncherDescriptors() {
  return GetLauncherState().claimed_descriptors;
}

}  // namespace flockfork
