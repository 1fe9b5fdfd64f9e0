#include "files/reader/file_reader.h"

#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/syscall.h>

#include <filesystem>
#include <optional>

#include "base/file_io.h"
#include "checkpoint/files/file_writers.h"
#include "files/file_lookup.h"
#include "process/directory_entries.h"
#include "process/kernel_time.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

constexpr int kMaxDescribedEntryCount = 512;
constexpr size_t kMaxIndexBytes = size_t{256} << 10;
constexpr size_t kMaxListingBytes = size_t{48} << 20;
constexpr size_t kEntryOverheadBytes = 16;

bool IsDenial(int error_number) { return error_number == EACCES || error_number == EPERM; }

// For a path that an earlier answer has shown to exist.
absl::Status MakeOpenError(const std::string& path) {
  const bool is_gone = errno == ENOENT || errno == ENOTDIR || errno == ELOOP || errno == ESTALE;
  return is_gone ? MakeChangedFileError(path) : MakeErrnoError("cannot read %s", path);
}

// Their contents depend on the reading process, which is not the parent.
bool IsKernelFileSystem(int fd) {
  const int64_t type = GetFileSystemType(fd);
  return type == PROC_SUPER_MAGIC || type == SYSFS_MAGIC;
}

absl::Status CheckFileVersion(int fd, const proto::FileQuery& query) {
  struct statx status {};
  if (!ReadFileStatus(fd, "", AT_STATX_FORCE_SYNC, status)) {
    return MakeOpenError(query.path());
  }
  const proto::InodeVersion actual = GetInodeVersion(status);
  const proto::InodeVersion& expected = query.expected_version();
  const bool is_unchanged = S_ISREG(status.stx_mode) && actual.inode() == expected.inode() &&
                            actual.size_bytes() == expected.size_bytes() &&
                            actual.modification_time_ns() == expected.modification_time_ns() &&
                            actual.change_time_ns() == expected.change_time_ns();
  return is_unchanged ? absl::OkStatus() : MakeChangedFileError(query.path());
}

// Measures how far a file server's clock lags. With relatime, the first read after a write sets the
// file's access time to the server's present time.
class ClockLagProbe {
 public:
  // Precedes the read.
  explicit ClockLagProbe(int fd) : fd_(fd) {
    if (GetFileSystemKind(fd) != FileSystemKind::kOther) return;
    const std::optional<Times> cached = ReadTimes(AT_STATX_DONT_SYNC);
    if (!cached.has_value() || cached->access_ns > cached->change_ns) return;
    start_time_ns_ = ToNanoseconds(ReadClock(CLOCK_REALTIME));
    earlier_ = ReadTimes(AT_STATX_FORCE_SYNC);
  }

  // Follows the read and a call that has asked the server. Returns a lower bound, or 0.
  int64_t ComputeLagNanoseconds() const {
    const std::optional<Times> later = earlier_ ? ReadTimes(AT_STATX_DONT_SYNC) : std::nullopt;
    if (!later.has_value() || later->access_ns <= earlier_->access_ns ||
        later->access_ns < later->change_ns) {
      return 0;
    }
    constexpr int64_t kTickNs = 20'000'000;
    const bool is_rounded = later->access_ns % kNanosecondsPerSecond == 0;
    const int64_t resolution_ns = is_rounded ? 2 * kNanosecondsPerSecond : kTickNs;
    return std::max<int64_t>(start_time_ns_ - later->access_ns - resolution_ns, 0);
  }

 private:
  struct Times {
    int64_t access_ns = 0;
    int64_t change_ns = 0;
  };

  std::optional<Times> ReadTimes(int sync_flag) const {
    struct statx status {};
    if (!ReadFileStatus(fd_, "", sync_flag, status)) return std::nullopt;
    return Times{ToNanoseconds(timespec{status.stx_atime.tv_sec, status.stx_atime.tv_nsec}),
                 GetInodeVersion(status).change_time_ns()};
  }

  const int fd_;
  int64_t start_time_ns_ = 0;
  std::optional<Times> earlier_;
};

}  // namespace

UniqueFd FileReader::OpenPath(const std::string& path, uint64_t flags) const {
  const auto base = std::find_if(directories_.rbegin(), directories_.rend(),
                                 [&](const auto& entry) { return IsWithin(path, entry.first); });
  FF_CHECK(base != directories_.rend());
  const open_how how{.flags = flags | O_CLOEXEC, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  return UniqueFd(
      static_cast<int>(syscall(SYS_openat2, base->second.Get(),
                               RebasePath(path, base->first, ".").c_str(), &how, sizeof how)));
}

// The directories of the fork instant keep their paths, whatever has been renamed since.
bool FileReader::DescribeEntry(int directory_fd, const std::string& path,
                               proto::FileAttributes& attributes) const {
  const auto directory = directories_.find(path);
  if (directory == directories_.end()) {
    return describer_.DescribeFile(directory_fd, path.substr(path.rfind('/') + 1), attributes);
  }
  if (!describer_.DescribeFile(directory->second.Get(), "", attributes)) return false;
  attributes.set_has_changed(false);
  attributes.clear_handle();
  return true;
}

absl::StatusOr<UniqueFd> FileReader::OpenDirectory(const std::string& path, uint64_t flags,
                                                   const proto::FileQuery& query) const {
  UniqueFd directory = OpenPath(path, flags | O_DIRECTORY);
  if (!directory.IsValid() && IsDenial(errno)) return directory;
  struct statx status {};
  if (!directory.IsValid() || !ReadFileStatus(directory.Get(), "", AT_STATX_SYNC_AS_STAT, status)) {
    return MakeOpenError(query.path());
  }
  if (IsKernelFileSystem(directory.Get())) return UniqueFd();
  const proto::InodeVersion actual = GetInodeVersion(status);
  const proto::InodeVersion& expected = query.expected_version();
  // The open triggers autofs, which has no birth times, each boot creates /tmp in memory anew, and
  // overlayfs can renumber a directory. Its copy of a served one keeps only the inode number.
  const bool is_same =
      (expected.birth_time_ns() == 0 && actual.inode() == expected.inode() &&
       GetFileSystemType(directory.Get()) == OVERLAYFS_SUPER_MAGIC) ||
      ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 &&
       (expected.birth_time_ns() == 0 ||
        ((status.stx_mode & S_ISVTX) != 0 && GetFileSystemType(directory.Get()) == TMPFS_MAGIC))) ||
      (actual.birth_time_ns() == expected.birth_time_ns() &&
       (actual.inode() == expected.inode() ||
        (GetFileSystemType(directory.Get()) == OVERLAYFS_SUPER_MAGIC &&
         (actual.birth_time_ns() != 0 || actual.change_time_ns() == expected.change_time_ns()))));
  if (!is_same || status.stx_nlink == 0) return MakeChangedFileError(query.path());
  return directory;
}

absl::Status FileReader::ReadAttributes(const proto::FileQuery& query,
                                        proto::FileAnswer& answer) const {
  UniqueFd directory;
  if (!directories_.contains(query.path())) {
    FF_ASSIGN_OR_RETURN(
        directory, OpenDirectory(std::filesystem::path(query.path()).parent_path(), O_PATH, query));
    answer.set_error_number(directory.IsValid() ? 0 : EACCES);
    if (!directory.IsValid()) return absl::OkStatus();
  }
  if (describer_.IsDisposableDatabaseFile(directory.Get(),
                                          std::filesystem::path(query.path()).filename())) {
    answer.set_error_number(ENOENT);
    return absl::OkStatus();
  }
  if (!DescribeEntry(directory.Get(), query.path(), *answer.mutable_attributes())) {
    if (errno != ENOENT && errno != ENAMETOOLONG && !IsDenial(errno)) {
      return MakeOpenError(query.path());
    }
    answer.set_error_number(errno);
    answer.clear_attributes();
  }
  answer.set_directory_handle(describer_.GetChangedDirectoryHandle(directory.Get()));
  return absl::OkStatus();
}

void FileReader::DescribeMountAccess(const std::string& path, proto::FileAnswer& answer) const {
  if (const auto directory = directories_.find(path); directory != directories_.end()) {
    return describer_.DescribeMountAccess(directory->second.Get(), answer);
  }
  describer_.DescribeMountAccess(OpenPath(path, O_PATH | O_DIRECTORY).Get(), answer);
}

absl::Status FileReader::ReadEntries(const proto::FileQuery& query,
                                     proto::FileAnswer& answer) const {
  FF_ASSIGN_OR_RETURN(const UniqueFd directory, OpenDirectory(query.path(), O_RDONLY, query));
  if (query.kind() == proto::FileQuery::INDEX) DescribeMountAccess(query.path(), answer);
  answer.set_error_number(directory.IsValid() ? 0 : EACCES);
  if (!directory.IsValid()) {
    const UniqueFd path_fd = OpenPath(query.path(), O_PATH | O_DIRECTORY);
    if (!describer_.MayHaveLostAccess(path_fd.Get(), "", R_OK)) return absl::OkStatus();
    if (query.kind() == proto::FileQuery::LISTING) return MakeChangedFileError(query.path());
    answer.set_error_number(EOVERFLOW);  // Each lookup then has a query of its own.
    return absl::OkStatus();
  }

  struct ListedEntry {
    uint32_t type = DT_UNKNOWN;
    uint64_t inode = 0;
    uint32_t listing_index = 0;
  };
  std::map<std::string, ListedEntry> entries_by_name;
  for (const auto& [path, directory_fd] : directories_) {
    const std::filesystem::path held_path = path;
    if (path == "/" || held_path.parent_path() != query.path()) continue;
    struct stat status {};
    fstat(directory_fd.Get(), &status);
    entries_by_name[held_path.filename()] = {DT_DIR, status.st_ino};
  }
  size_t size_bytes = 0;
  uint32_t listed_count = 0;
  const bool is_index = query.kind() == proto::FileQuery::INDEX;
  const size_t max_bytes = is_index ? kMaxIndexBytes : kMaxListingBytes;
  const auto add_entry = [&](const DirectoryEntry& entry) {
    if (!entry.IsDotEntry()) {
      entries_by_name.try_emplace(std::string(entry.name), ListedEntry{entry.type, entry.inode})
          .first->second.listing_index = listed_count++;
    }
    size_bytes += entry.name.size() + kEntryOverheadBytes;
    return size_bytes <= max_bytes;
  };
  const int directory_fd = directory.Get();
  if (!VisitDirectoryEntries(directory_fd, add_entry)) {
    if (!IsDenial(errno) && errno != ENOSYS && errno != EOPNOTSUPP) {
      return MakeOpenError(query.path());
    }
    // A file server can find names without listing any. FUSE reserves ENOSYS.
    answer.set_error_number(errno == ENOSYS ? EOPNOTSUPP : errno);
    return absl::OkStatus();
  }
  if (size_bytes > max_bytes && is_index) {
    answer.set_error_number(EOVERFLOW);
    return absl::OkStatus();
  }
  if (size_bytes > max_bytes) {
    return absl::OutOfRangeError(absl::StrFormat(
        "the listing of the served directory %s exceeds %d MiB; put it on a file system that the "
        "hosts share",
        query.path(), kMaxListingBytes >> 20));
  }

  answer.set_directory_handle(describer_.GetChangedDirectoryHandle(directory_fd));
  // autofs and many file servers find names that they do not list.
  answer.set_is_exhaustive(GetFileSystemKind(directory_fd) != FileSystemKind::kOther &&
                           faccessat(directory_fd, ".", X_OK, AT_EACCESS) == 0);
  for (const auto& [name, listed_entry] : entries_by_name) {
    if (describer_.IsDisposableDatabaseFile(directory_fd, name)) continue;
    proto::FileAnswer::Entry& entry = *answer.add_entries();
    entry.set_name(name);
    entry.set_type(listed_entry.type);
    entry.set_inode(listed_entry.inode);
    entry.set_listing_index(listed_entry.listing_index);
    if (entries_by_name.size() <= kMaxDescribedEntryCount &&
        !DescribeEntry(directory_fd, JoinPath(query.path(), name), *entry.mutable_attributes())) {
      entry.clear_attributes();
    }
  }
  return absl::OkStatus();
}

absl::Status FileReader::ReadBlock(const proto::FileQuery& query, proto::FileResult& result) const {
  if (query.has_changed()) return MakeChangedFileError(query.path());
  // The path may lead to a FIFO or a terminal by now.
  const UniqueFd file = OpenPath(query.path(), O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (!file.IsValid() && !IsDenial(errno)) return MakeOpenError(query.path());
  if (!file.IsValid() || IsKernelFileSystem(file.Get())) {
    result.mutable_answer()->set_error_number(EACCES);
    const UniqueFd path_fd = OpenPath(query.path(), O_PATH);
    return path_fd.IsValid() ? CheckFileVersion(path_fd.Get(), query)
                             : MakeChangedFileError(query.path());
  }
  const uint64_t size_bytes = query.expected_version().size_bytes();
  const uint64_t offset = std::min(query.block_index() * kFileBlockBytes, size_bytes);
  std::string& data = *result.mutable_data();
  data.resize(std::min(kFileBlockBytes, size_bytes - offset));
  const ClockLagProbe probe(file.Get());
  const auto read_bytes = ReadFullyAt(file.Get(), offset, std::as_writable_bytes(std::span(data)));
  // The order matters: a write sets the file's timestamps before it changes any byte.
  FF_RETURN_IF_ERROR(CheckFileVersion(file.Get(), query));
  FF_RETURN_IF_ERROR(AddContext(read_bytes.status(), query.path()));
  if (const int64_t lag_ns = probe.ComputeLagNanoseconds(); lag_ns > 0) {
    result.mutable_answer()->mutable_attributes()->mutable_version()->set_change_time_ns(
        query.expected_version().change_time_ns() + lag_ns);
  }
  return *read_bytes == data.size() ? absl::OkStatus() : MakeChangedFileError(query.path());
}

// The denial comes from the deepest directory that the parent can still reach.
absl::Status FileReader::CheckDenial(const std::string& path, proto::FileAnswer& answer) const {
  for (std::filesystem::path directory = path;; directory = directory.parent_path()) {
    const auto held = directories_.find(directory);
    const bool is_held = held != directories_.end();
    const UniqueFd opened = is_held ? UniqueFd() : OpenPath(directory, O_PATH | O_DIRECTORY);
    if (!is_held && !opened.IsValid()) continue;
    const int fd = is_held ? held->second.Get() : opened.Get();
    if (describer_.MayHaveLostAccess(fd, "", X_OK)) return MakeChangedFileError(path);
    // A later write can hide a change of the mode, which the daemon's watch has seen.
    const bool is_denied = faccessat(fd, "", X_OK, AT_EMPTY_PATH | AT_EACCESS) != 0;
    answer.set_directory_handle(is_denied ? describer_.GetChangedDirectoryHandle(fd) : "");
    return absl::OkStatus();
  }
}

absl::StatusOr<proto::FileResult> FileReader::AnswerQuery(const proto::FileQuery& query) const {
  for (const auto& [path, directory] : directories_) {
    if (!directory.IsValid() && IsWithin(query.path(), path)) return MakeChangedFileError(path);
  }
  proto::FileResult result;
  if (query.kind() == proto::FileQuery::ATTRIBUTES) {
    FF_RETURN_IF_ERROR(ReadAttributes(query, *result.mutable_answer()));
  } else if (query.kind() == proto::FileQuery::BLOCK) {
    FF_RETURN_IF_ERROR(ReadBlock(query, result));
  } else {
    FF_RETURN_IF_ERROR(ReadEntries(query, *result.mutable_answer()));
  }
  if (result.answer().error_number() == EACCES) {
    FF_RETURN_IF_ERROR(CheckDenial(query.path(), *result.mutable_answer()));
  }
  return result;
}

}  // namespace flockfork
