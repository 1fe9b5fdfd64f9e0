// A collecting task's files are not in the host's directories, so readdir appends them to the
// host's entries. The libc functions that call readdir internally are rebuilt on top of it.
// The directories that a task lists are also logged.
#include <dirent.h>
#include <ftw.h>
#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/next_definition.h"
#include "base/status.h"
#include "base/unique_fd.h"
#include "map/shim/call_restart.h"
#include "map/shim/clone_marker.h"
#include "map/shim/guest_mutex.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/python_caller.h"
#include "map/shim/shim.h"
#include "map/shim/symbol_export.h"
#include "protocol/file_delegation.h"

namespace flockfork {

using EntryFilter = int(const dirent*);
using EntryComparison = int(const void*, const void*);
using GlobErrorHandler = int(const char*, int);
using TreeVisitor = int(const char*, const struct stat*, int, FTW*);

DIR* InterposeOpenDirectory(const char* path) FF_EXPORT_AS("opendir");
DIR* InterposeAdoptDirectory(int fd) FF_EXPORT_AS("fdopendir");
dirent* InterposeReadDirectory(DIR* directory) FF_EXPORT_AS("readdir");
dirent* InterposeReadDirectory64(DIR* directory) FF_EXPORT_AS("readdir64") FF_ALIAS_OF("readdir");
int InterposeCloseDirectory(DIR* directory) FF_EXPORT_AS("closedir");
void InterposeRewindDirectory(DIR* directory) FF_EXPORT_AS("rewinddir");
int InterposeGlob(const char*, int, GlobErrorHandler*, glob_t*) FF_EXPORT_AS("glob");
int InterposeGlob64(const char*, int, GlobErrorHandler*, glob_t*) FF_EXPORT_AS("glob64")
    FF_ALIAS_OF("glob");
int InterposeScanDirectory(const char*, dirent***, EntryFilter*, EntryComparison*)
    FF_EXPORT_AS("scandir");
int InterposeScanDirectory64(const char*, dirent***, EntryFilter*, EntryComparison*)
    FF_EXPORT_AS("scandir64") FF_ALIAS_OF("scandir");
int InterposeWalkTree(const char*, TreeVisitor*, int, int) FF_EXPORT_AS("nftw");
int InterposeWalkTree64(const char*, TreeVisitor*, int, int) FF_EXPORT_AS("nftw64")
    FF_ALIAS_OF("nftw");

namespace {

using file_delegation::IsDelegating;
using UniqueDirectory = std::unique_ptr<DIR, int (*)(DIR*)>;

bool IsInTask() { return FindClonePid().has_value(); }

void LogListing(int directory_fd, const char* path) {
  CallShim([=](Shim& shim) {
    // The child of a threaded process may list /proc/self/fd, and must not wait for a lock.
    if (!shim.IsInTask() || path == nullptr || std::string_view(path) == "/dev/fd") return;
    const std::string absolute_path = GetAbsolutePath(directory_fd, path);
    if (absolute_path.empty() || IsSystemFileOfTask(absolute_path + "/")) return;
    // The path is relative to a directory that the task itself has deleted.
    if (!absolute_path.starts_with('/') && !IsMissingWorkingDirectory(".")) return;
    shim.InterceptAccess(
        IsCalledByPythonImport() ? FileAccess::kImportListing : FileAccess::kListing, directory_fd,
        path);
  });
}

DIR* AdoptDirectory(int fd) { return GetNextDefinition<InterposeAdoptDirectory>("fdopendir")(fd); }

struct PrivateListings {
  GuestMutex mutex;
  // The task's part of each directory whose host part has been read to its end.
  std::map<DIR*, DIR*> directories ABSL_GUARDED_BY(mutex);
};

PrivateListings& GetPrivateListings() {
  static auto* const listings = new PrivateListings;
  return *listings;
}

// Sets errno if the result is null.
DIR* OpenPrivateListing(DIR* directory) {
  PrivateListings& listings = GetPrivateListings();
  if (const GuestMutexLock lock(&listings.mutex); listings.directories.contains(directory)) {
    return listings.directories[directory];
  }
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC | file_delegation::kOpenPrivateFlag |
                         file_delegation::kMergedListingFlag;
  UniqueFd fd(
      static_cast<int>(TEMP_FAILURE_RETRY(syscall(SYS_openat, dirfd(directory), ".", kFlags))));
  DIR* const private_directory = fd.IsValid() ? AdoptDirectory(fd.Release()) : nullptr;
  if (private_directory == nullptr) return nullptr;
  const GuestMutexLock lock(&listings.mutex);
  return listings.directories[directory] = private_directory;
}

int CloseStream(DIR* directory) {
  static auto* const next_closedir = FindNextDefinition<int(DIR*)>("closedir");
  return next_closedir(directory);
}

void ClosePrivateListing(DIR* directory) {
  if (!IsDelegating()) return;
  PrivateListings& listings = GetPrivateListings();
  const GuestMutexLock lock(&listings.mutex);
  if (const auto node = listings.directories.extract(directory)) CloseStream(node.mapped());
}

// Sets errno to 0 unless it fails. A signal can interrupt the wait for the daemon.
dirent* ReadEntry(DIR* directory) {
  static auto* const next_readdir = FindNextDefinition<dirent*(DIR*)>("readdir");
  while (true) {
    errno = 0;
    dirent* const entry = next_readdir(directory);
    if (errno != EINTR) return entry;
  }
}

dirent* ReadMergedEntry(DIR* directory) {
  fcntl(dirfd(directory), F_SETFL, file_delegation::kMergedListingFlag);
  if (dirent* const entry = ReadEntry(directory); entry != nullptr || errno != 0) return entry;
  DIR* const private_directory = OpenPrivateListing(directory);
  if (private_directory == nullptr) {
    if (errno == ENOENT || errno == EACCES) errno = 0;
    return nullptr;
  }
  while (dirent* const entry = ReadEntry(private_directory)) {
    struct stat status {};
    if (syscall(SYS_newfstatat, dirfd(directory), entry->d_name, &status, AT_SYMLINK_NOFOLLOW) != 0)
      return entry;
  }
  return nullptr;
}

int VisitTree(const std::string& path, TreeVisitor* visit, int flags, int level,
              std::set<std::pair<dev_t, ino_t>>& visited_directories) {
  const bool is_post_order = (flags & FTW_DEPTH) != 0;
  struct stat status {};
  // Another task can delete an entry of the host.
  if (lstat(path.c_str(), &status) != 0) return level > 0 && errno == ENOENT ? 0 : -1;
  FTW position{static_cast<int>(path.rfind('/') + 1), level};
  const auto visit_as = [&](int type) { return visit(path.c_str(), &status, type, &position); };
  if (S_ISLNK(status.st_mode) && (flags & FTW_PHYS) == 0 && stat(path.c_str(), &status) != 0)
    return visit_as(FTW_SLN);
  if (!S_ISDIR(status.st_mode)) return visit_as(S_ISLNK(status.st_mode) ? FTW_SL : FTW_F);
  if (!visited_directories.emplace(status.st_dev, status.st_ino).second) return 0;
  const UniqueDirectory directory(InterposeOpenDirectory(path.c_str()), InterposeCloseDirectory);
  if (directory == nullptr) return visit_as(FTW_DNR);
  int result = is_post_order ? 0 : visit_as(FTW_D);
  while (const dirent* const entry = result == 0 ? ReadMergedEntry(directory.get()) : nullptr) {
    const std::string name = entry->d_name;
    if (name == "." || name == "..") continue;
    result = VisitTree(absl::StrCat(path, path.ends_with('/') ? "" : "/", name), visit, flags,
                       level + 1, visited_directories);
  }
  if (result == 0 && errno != 0) return -1;
  return result == 0 && is_post_order ? visit_as(FTW_DP) : result;
}

}  // namespace

DIR* InterposeOpenDirectory(const char* path) {
  LogListing(AT_FDCWD, path);
  return CallWithRestart(
      [path] { return GetNextDefinition<InterposeOpenDirectory>("opendir")(path); });
}

DIR* InterposeAdoptDirectory(int fd) {
  bool is_missing_directory = false;  // Its descriptor has no path.
  CallShim([&](Shim& shim) {
    struct stat status {};
    is_missing_directory = shim.IsInTask() && IsMissingWorkingDirectory(".") &&
                           stat(".", &status) == 0 &&
                           GetFileId(fd) == FileId{status.st_dev, status.st_ino};
  });
  LogListing(is_missing_directory ? AT_FDCWD : fd, ".");
  return AdoptDirectory(fd);
}

dirent* InterposeReadDirectory(DIR* directory) {
  const int saved_errno = errno;
  dirent* const entry = IsDelegating() ? ReadMergedEntry(directory) : ReadEntry(directory);
  if (entry != nullptr || errno == 0) errno = saved_errno;
  return entry;
}

int InterposeCloseDirectory(DIR* directory) {
  ClosePrivateListing(directory);
  return CloseStream(directory);
}

void InterposeRewindDirectory(DIR* directory) {
  static auto* const next_rewinddir = FindNextDefinition<void(DIR*)>("rewinddir");
  ClosePrivateListing(directory);
  next_rewinddir(directory);
}

int InterposeGlob(const char* pattern, int flags, GlobErrorHandler* handle_error, glob_t* result) {
  static auto* const next_glob = FindNextDefinition<decltype(InterposeGlob)>("glob");
  if ((flags & GLOB_ALTDIRFUNC) == 0 && (IsInTask() || IsDelegating())) {
    flags |= GLOB_ALTDIRFUNC;
    result->gl_opendir = [](const char* path) -> void* { return InterposeOpenDirectory(path); };
    result->gl_readdir = [](void* stream) {
      return InterposeReadDirectory(static_cast<DIR*>(stream));
    };
    result->gl_closedir = [](void* stream) { InterposeCloseDirectory(static_cast<DIR*>(stream)); };
    result->gl_stat = stat;
    result->gl_lstat = lstat;
  }
  return next_glob(pattern, flags, handle_error, result);
}

int InterposeScanDirectory(const char* path, dirent*** result, EntryFilter* filter,
                           EntryComparison* compare) {
  static auto* const next_scandir = FindNextDefinition<decltype(InterposeScanDirectory)>("scandir");
  if (!IsDelegating()) {
    LogListing(AT_FDCWD, path);
    return next_scandir(path, result, filter, compare);
  }
  const UniqueDirectory directory(InterposeOpenDirectory(path), InterposeCloseDirectory);
  if (directory == nullptr) return -1;
  std::vector<std::string> entries;
  while (const dirent* const entry = ReadMergedEntry(directory.get())) {
    if (filter != nullptr && filter(entry) == 0) continue;
    entries.emplace_back(reinterpret_cast<const char*>(entry), entry->d_reclen);
  }
  if (errno != 0) return -1;
  auto** const copies = static_cast<void**>(calloc(entries.size() + 1, sizeof(void*)));
  FF_CHECK(copies != nullptr);
  std::ranges::transform(entries, copies, [](const std::string& entry) {
    void* const copy = malloc(entry.size());
    FF_CHECK(copy != nullptr);
    return memcpy(copy, entry.data(), entry.size());
  });
  if (compare != nullptr) qsort(copies, entries.size(), sizeof(void*), compare);
  *result = reinterpret_cast<dirent**>(copies);
  return static_cast<int>(entries.size());
}

int InterposeWalkTree(const char* path, TreeVisitor* visit, int max_fd_count, int flags) {
  static auto* const next_nftw = FindNextDefinition<decltype(InterposeWalkTree)>("nftw");
  const bool logs_listings = (flags & FTW_DEPTH) == 0 && IsInTask();  // FTW_DEPTH is for a cleanup.
  if (logs_listings) LogListing(AT_FDCWD, path);
  if ((flags & ~(FTW_DEPTH | FTW_PHYS)) != 0 || !(logs_listings || IsDelegating()))
    return next_nftw(path, visit, max_fd_count, flags);
  std::set<std::pair<dev_t, ino_t>> visited_directories;
  std::string root_path = path;
  while (root_path.size() > 1 && root_path.ends_with('/')) root_path.pop_back();
  return VisitTree(root_path, visit, flags, /*level=*/0, visited_directories);
}

}  // namespace flockfork
