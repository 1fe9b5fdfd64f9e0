#include "system/image_file_system.h"

#include <fcntl.h>
#include <sys/mount.h>

#include "base/status.h"

namespace flockfork {

absl::StatusOr<UniqueFd> CreateImageFileSystem() {
  const UniqueFd context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!context.IsValid()) return MakeErrnoError("fsopen failed; flockforkd needs CAP_SYS_ADMIN");
  // This option fails on a kernel without transparent huge pages.
  fsconfig(context.Get(), FSCONFIG_SET_STRING, "huge", "advise", 0);
  if (fsconfig(context.Get(), FSCONFIG_SET_STRING, "size", "0", 0) != 0 ||
      fsconfig(context.Get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return MakeErrnoError("creating a tmpfs for images failed");
  }
  UniqueFd directory(fsmount(context.Get(), FSMOUNT_CLOEXEC, 0));
  if (!directory.IsValid()) return MakeErrnoError("fsmount of the tmpfs for images failed");
  return directory;
}

}  // namespace flockfork
