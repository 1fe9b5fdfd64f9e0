#include "storage/shared_path.h"

#include <absl/strings/strip.h>

#include "base/text_file.h"
#include "process/mount_table.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

absl::StatusOr<MountEntry> FindOwnMount(const std::string& path) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile("/proc/self/mountinfo"));
  const MountTable table(text);
  return table.GetMounts().empty() ? MountEntry() : table.FindMount(path);
}

bool CanBeSameMount(const MountEntry& mount, const proto::SharedPath& path) {
  if (path.boot_id() == GetBootId() && path.device() == mount.device) return true;
  const bool can_be_served =
      mount.file_system_type == "overlay" || mount.file_system_type == "fuse";
  return !can_be_served && (mount.file_system_type == "autofs" ||
                            absl::StripSuffix(mount.file_system_type, "4") ==  // NFS has two names.
                                absl::StripSuffix(path.file_system_type(), "4"));
}

}  // namespace

absl::StatusOr<proto::SharedPath> DescribeSharedPath(const std::string& path) {
  FF_ASSIGN_OR_RETURN(const MountEntry mount, FindOwnMount(path));
  proto::SharedPath shared_path;
  shared_path.set_path(path);
  shared_path.set_file_system_type(mount.file_system_type);
  shared_path.set_boot_id(GetBootId());
  shared_path.set_device(mount.device);
  return shared_path;
}

absl::Status CheckSharedMount(const proto::SharedPath& path) {
  const absl::StatusOr<MountEntry> mount = FindOwnMount(path.path());
  if (!mount.ok()) return absl::UnavailableError(mount.status().message());
  if (CanBeSameMount(*mount, path)) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("the clone does not share the %s file system of %s with the submitter",
                      path.file_system_type(), path.path()));
}

absl::Status MakeFileError(int error_number, const std::string& message) {
  const absl::Status error = absl::ErrnoToStatus(error_number, message);
  const bool lacks_space =
      error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
  return lacks_space ? absl::ResourceExhaustedError(error.message())
                     : absl::UnavailableError(error.message());
}

}  // namespace flockfork
