#include "checkpoint/files/file_roots.h"

#include <fcntl.h>

#include <thread>

#include "base/status.h"
#include "base/time.h"
#include "process/kernel_time.h"

namespace flockfork {
namespace {

absl::StatusOr<UniqueFd> DuplicateIfValid(const UniqueFd& fd) {
  if (!fd.IsValid()) return UniqueFd();
  UniqueFd copy(fcntl(fd.Get(), F_DUPFD_CLOEXEC, 0));
  if (!copy.IsValid()) return MakeErrnoError("cannot duplicate descriptor %d", fd.Get());
  return copy;
}

}  // namespace

void WaitForFileClock(const timespec& time) {
  constexpr Duration kMaxTickDuration = 20ms;
  const TimePoint deadline = Clock::now() + kMaxTickDuration;
  while (ToNanoseconds(ReadClock(CLOCK_REALTIME_COARSE)) <= ToNanoseconds(time) &&
         Clock::now() < deadline) {
    std::this_thread::sleep_for(200us);
  }
}

absl::StatusOr<std::shared_ptr<const FileRoots>> RenewFileRoots(const FileRoots& roots,
                                                                int64_t file_time_ns) {
  WaitForFileClock(ReadClock(CLOCK_REALTIME));
  const auto renewed = std::make_shared<FileRoots>();
  renewed->rename_watch.AddFileSystems(roots.rename_watch);
  renewed->mount_watch = roots.mount_watch;
  if (roots.mount_watch != nullptr) renewed->superblock_ids = roots.mount_watch->ListSuperblocks();
  renewed->fork_time_ns = ToNanoseconds(ReadClock(CLOCK_REALTIME_COARSE));
  if (file_time_ns != 0) renewed->BackdateFiles(file_time_ns);
  FF_ASSIGN_OR_RETURN(renewed->mount_namespace, DuplicateIfValid(roots.mount_namespace));
  FF_ASSIGN_OR_RETURN(renewed->user_namespace, DuplicateIfValid(roots.user_namespace));
  for (const auto& [path, directory] : roots.directories) {
    FF_ASSIGN_OR_RETURN(renewed->directories[path], DuplicateIfValid(directory));
  }
  return renewed;
}

}  // namespace flockfork
