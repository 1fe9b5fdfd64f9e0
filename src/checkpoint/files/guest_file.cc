#include "checkpoint/files/guest_file.h"

#include <linux/kcmp.h>

#include <algorithm>

#include "base/pidfd.h"
#include "checkpoint/refusal.h"
#include "process/file_identity.h"
#include "process/limits.h"
#include "system/procfs.h"

namespace flockfork {

bool GuestFile::HasNumber(int guest_fd) const {
  return std::ranges::count(numbers, guest_fd, &proto::OpenFile::Number::fd) > 0;
}

std::string GuestFile::GetName() const {
  return absl::StrFormat("descriptor %d (%s)", numbers.front().fd(), path);
}

absl::StatusOr<std::vector<GuestFile>> ListGuestFiles(pid_t pid) {
  FF_ASSIGN_OR_RETURN(const std::vector<int> guest_fds, ListProcDirectory(pid, "fd"));
  // One of them is the connection of ff_fork.
  if (guest_fds.size() > kMaxFdCount + 1 ||
      (!guest_fds.empty() && guest_fds.back() > kMaxFdNumber)) {
    return MakeRefusal("the process has %d descriptors up to number %d; the limits are %d and %d",
                       guest_fds.size() - 1, guest_fds.back(), kMaxFdCount, kMaxFdNumber);
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd pidfd, OpenPidfd(pid));

  std::vector<GuestFile> files;  // In the order of kcmp(2), which finds duplicates by bisection.
  for (const int guest_fd : guest_fds) {
    FF_ASSIGN_OR_RETURN(std::string info, ReadProcFile(pid, absl::StrCat("fdinfo/", guest_fd)));
    const auto flags = static_cast<int>(ParseNumber(FindField(info, "flags"), 8));
    const auto compare = [&](const GuestFile& other) {
      return syscall(SYS_kcmp, pid, pid, KCMP_FILE, other.numbers.front().fd(), guest_fd);
    };
    auto file = std::ranges::partition_point(
        files, [&](const GuestFile& other) { return compare(other) == 1; });
    if (file == files.end() || compare(*file) != 0) {
      file = files.insert(file, {.info = std::move(info), .flags = flags & ~O_CLOEXEC});
      FF_ASSIGN_OR_RETURN(file->fd, DuplicateRemoteFd(pidfd.Get(), guest_fd));
      FF_ASSIGN_OR_RETURN(file->path, ReadProcLink(pid, absl::StrCat("fd/", guest_fd)));
      if (!ReadFileStatus(file->fd.Get(), file->status)) {
        return MakeErrnoError("fstat of %s failed", file->path);
      }
    }
    proto::OpenFile::Number& number = file->numbers.emplace_back();
    number.set_fd(guest_fd);
    number.set_closes_on_exec((flags & O_CLOEXEC) != 0);
  }
  std::ranges::sort(files, {}, [](const GuestFile& file) { return file.numbers.front().fd(); });
  return files;
}

}  // namespace flockfork
