#include "output/path_lock.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <iostream>

namespace flockfork {

// The lock is on one byte of the directory, so a killed job leaves no file. A directory cannot be
// opened for an exclusive lock, so each holder takes a shared one and then tests for another.
absl::StatusOr<UniqueFd> LockPath(const std::filesystem::path& path) {
  UniqueFd directory(open(("." / path).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto offset = static_cast<off_t>(hash_value(path.filename()) >> 2);
  struct flock lock {
    .l_type = F_RDLCK, .l_start = offset, .l_len = 1
  };
  struct flock conflict {
    .l_type = F_WRLCK, .l_start = offset, .l_len = 1
  };
  if (!directory.IsValid() || fcntl(directory.Get(), F_OFD_SETLK, &lock) != 0 ||
      fcntl(directory.Get(), F_OFD_GETLK, &conflict) != 0) {
    return MakeErrnoError("cannot lock %s", path.native());
  }
  if (conflict.l_type == F_UNLCK) return directory;
  return absl::AlreadyExistsError("another job is writing " + path.native());
}

absl::StatusOr<std::string> RenameToStaleName(const std::string& path) {
  for (int number = 1;; ++number) {
    std::string suffix = number == 1 ? ".stale" : absl::StrCat(".stale.", number);
    const std::string stale_path = path + suffix;
    // Reserves the name, since NFS lacks RENAME_NOREPLACE.
    const bool is_reserved = mknod(stale_path.c_str(), S_IFREG, /*dev=*/0) == 0;
    if (!is_reserved && errno == EEXIST) continue;
    if (is_reserved && rename(path.c_str(), stale_path.c_str()) == 0) return suffix;
    const absl::Status error = MakeErrnoError("cannot add %s to its name", suffix);
    if (is_reserved) unlink(stale_path.c_str());
    return error;
  }
}

absl::Status RenameEarlierFile(const std::filesystem::path& path) {
  std::error_code error;
  const std::string real_path = canonical(path, error);
  if (!is_regular_file(path, error)) return absl::OkStatus();
  const absl::StatusOr<std::string> suffix = RenameToStaleName(real_path);
  FF_RETURN_IF_ERROR(AddContext(suffix.status(), "the earlier file " + real_path));
  std::cerr << "flockfork: the earlier " << path.native() << " is now " << real_path << *suffix
            << '\n';
  return absl::OkStatus();
}

}  // namespace flockfork
