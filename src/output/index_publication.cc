#include "output/index_publication.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstdio>

#include "output/file_identity.h"
#include "output/output_path.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// Some FUSE and SMB clients give a file another inode number after a rename.
bool IsSameVersion(const struct statx& left, const struct statx& right) {
  return GetFileIdentity(left) == GetFileIdentity(right) ||
         (left.stx_size == right.stx_size &&
          ToNanoseconds(left.stx_mtime) == ToNanoseconds(right.stx_mtime));
}

bool IsReplaced(const PublishedOutput& output) {
  const absl::StatusOr<struct statx> current = ReadCurrentStatus(output.path);
  return current.ok() && !IsSameVersion(*current, output.status);
}

// Returns an error number, or 0. NFS has no RENAME_NOREPLACE, and SMB can lack links too.
int RenameToUnusedPath(const fs::path& path, const fs::path& new_path) {
  if (renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, new_path.c_str(), RENAME_NOREPLACE) == 0)
    return 0;
  if (errno != EINVAL && errno != ENOSYS) return errno;
  if (link(path.c_str(), new_path.c_str()) == 0) {
    unlink(path.c_str());
    return 0;
  }
  if (errno == EEXIST || errno == ENOENT) return errno;
  return rename(path.c_str(), new_path.c_str()) == 0 ? 0 : errno;
}

// Another job can publish its index between a check and unlink(2). So the file is first renamed,
// and returns unless `is_outdated` accepts it then too.
absl::Status RemoveIndexIf(const fs::path& index_path,
                           absl::FunctionRef<bool(const struct statx&)> is_outdated) {
  const auto is_outdated_file = [&](const fs::path& path) {
    const absl::StatusOr<struct statx> status = ReadCurrentStatus(path);
    return status.ok() && is_outdated(*status);
  };
  if (!is_outdated_file(index_path)) return absl::OkStatus();
  const fs::path hidden_path = index_path.parent_path() / GenerateHiddenName();
  if (rename(index_path.c_str(), hidden_path.c_str()) != 0 && errno != ENOENT) {
    return MakeErrnoError("cannot delete the outdated index %s", index_path.native());
  }
  if (!is_outdated_file(hidden_path)) RenameToUnusedPath(hidden_path, index_path);
  unlink(hidden_path.c_str());
  return SynchronizeDirectory(index_path.parent_path())
             ? absl::OkStatus()
             : MakeErrnoError("cannot delete the outdated index %s", index_path.native());
}

}  // namespace

bool MayRenameCopyFiles(const fs::path& directory) {
  struct statfs status {};
  return statfs(directory.c_str(), &status) != 0 || status.f_type == FUSE_SUPER_MAGIC ||
         status.f_type == V9FS_MAGIC;
}

PublishedOutput InspectRenamedOutput(const fs::path& path, const struct statx& staged_status,
                                     bool may_be_copy) {
  if (!may_be_copy) return {path, staged_status};
  const absl::StatusOr<struct statx> status = ReadCurrentStatus(path);
  const bool is_own = status.ok() && status->stx_size == staged_status.stx_size;
  return {path, is_own ? *status : staged_status};
}

absl::Status PublishIndexFile(const fs::path& staged_path, const fs::path& index_path,
                              const PublishedOutput& output) {
  constexpr int kMaxAttemptCount = 8;
  FF_ASSIGN_OR_RETURN(const struct statx staged, ReadCurrentStatus(staged_path));
  const std::string version = FormatIndexVersion(staged);
  const auto is_own = [&](const struct statx& index) {
    return FormatIndexVersion(index) == version;
  };
  int error_number = EEXIST;
  for (int attempt = 0; attempt < kMaxAttemptCount && error_number == EEXIST; ++attempt) {
    if (IsReplaced(output)) {
      unlink(staged_path.c_str());
      return absl::OkStatus();
    }
    error_number = RenameToUnusedPath(staged_path, index_path);
    if (error_number != EEXIST) break;
    // Another process of this job has linked it.
    if (const auto index = ReadCurrentStatus(index_path); index.ok() && is_own(*index)) {
      error_number = 0;
    } else {
      FF_RETURN_IF_ERROR(RemoveIndexIf(index_path, [&](const struct statx& other_index) {
        return !is_own(other_index) && !IsReplaced(output);
      }));
    }
  }
  if (error_number == 0 && !SynchronizeDirectory(index_path.parent_path())) error_number = errno;
  FF_RETURN_IF_ERROR(
      absl::ErrnoToStatus(error_number, "cannot save output " + index_path.native()));
  return IsReplaced(output) ? WithdrawIndex(index_path, version) : absl::OkStatus();
}

std::string FormatIndexVersion(const struct statx& status) {
  return absl::StrCat(status.stx_ino, "-", ToNanoseconds(status.stx_mtime));
}

absl::Status WithdrawIndex(const fs::path& index_path, const std::string& version) {
  return RemoveIndexIf(
      index_path, [&](const struct statx& index) { return FormatIndexVersion(index) == version; });
}

absl::Status RemoveEarlierIndex(const fs::path& index_path, const PublishedOutput& output) {
  return RemoveIndexIf(index_path, [&output](const struct statx& index) {
    const absl::StatusOr<struct statx> current = ReadCurrentStatus(output.path);
    return current.ok() && IsSameVersion(*current, output.status) &&
           ToNanoseconds(index.stx_mtime) <= ToNanoseconds(current->stx_ctime);
  });
}

}  // namespace flockfork
