#include "files/view/copied_directories.h"

#include <absl/synchronization/mutex.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include "files/file_lookup.h"
#include "process/directory_entries.h"
#include "process/directory_identity.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

struct LayerFds {
  int upper = -1;
  int lower = -1;
};

struct Overlays {
  static Overlays& GetInstance() {
    static auto* const instance = new Overlays;
    return *instance;
  }

  absl::Mutex mutex;
  absl::flat_hash_map<dev_t, LayerFds> fds_by_device ABSL_GUARDED_BY(mutex);
};

// Returns an invalid descriptor after any error.
UniqueFd OpenInLayer(dev_t device, int LayerFds::*layer, const std::string& path, uint64_t flags) {
  Overlays& overlays = Overlays::GetInstance();
  absl::ReleasableMutexLock lock(&overlays.mutex);
  const auto entry = overlays.fds_by_device.find(device);
  if (entry == overlays.fds_by_device.end()) return {};
  const UniqueFd root(fcntl(entry->second.*layer, F_DUPFD_CLOEXEC, 0));
  lock.Release();
  return OpenWithoutLinks(root.Get(), path, flags).value_or(UniqueFd());
}

// overlayfs gives each copy an origin, and a redirect before it renames one.
UniqueFd OpenCopiedDirectory(dev_t device, const std::string& path) {
  UniqueFd directory = OpenInLayer(device, &LayerFds::upper, path, O_RDONLY | O_DIRECTORY);
  const auto lacks_attribute = [&](const char* name) {
    return fgetxattr(directory.Get(), name, nullptr, 0) < 0 && errno == ENODATA;
  };
  const bool is_copy = fgetxattr(directory.Get(), "trusted.overlay.origin", nullptr, 0) >= 0 &&
                       lacks_attribute("trusted.overlay.redirect") &&
                       lacks_attribute("trusted.overlay.opaque");
  return is_copy ? std::move(directory) : UniqueFd();
}

}  // namespace

void RegisterOverlay(int overlay_fd, int upper_fd, int lower_fd) {
  struct statx status {};
  if (statx(overlay_fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status) != 0) return;
  Overlays& overlays = Overlays::GetInstance();
  const absl::MutexLock lock(&overlays.mutex);
  overlays.fds_by_device[makedev(status.stx_dev_major, status.stx_dev_minor)] = {upper_fd,
                                                                                 lower_fd};
}

void UnregisterOverlay(int upper_fd) {
  Overlays& overlays = Overlays::GetInstance();
  const absl::MutexLock lock(&overlays.mutex);
  absl::erase_if(overlays.fds_by_device,
                 [upper_fd](const auto& entry) { return entry.second.upper == upper_fd; });
}

bool IsCopiedDirectory(dev_t device, const std::string& path, int64_t birth_time_ns) {
  const UniqueFd directory = OpenCopiedDirectory(device, path);
  return directory.IsValid() &&
         ReadDirectoryIdentity(directory.Get(), "").birth_time_ns == birth_time_ns;
}

// All whiteouts share one inode, so only the birth of their directory dates them.
absl::flat_hash_map<std::string, bool> ListNamesRemovedSince(dev_t device, const std::string& path,
                                                             int64_t time_ns) {
  const UniqueFd directory = OpenCopiedDirectory(device, path);
  if (!directory.IsValid() || ReadDirectoryIdentity(directory.Get(), "").birth_time_ns < time_ns) {
    return {};
  }
  absl::flat_hash_map<std::string, bool> names;
  VisitDirectoryEntries(directory.Get(), [&](const DirectoryEntry& entry) {
    if (entry.IsDotEntry() || (entry.type != DT_CHR && entry.type != DT_DIR)) return true;
    const std::string entry_path = JoinPath(path, std::string(entry.name));
    if (entry.type == DT_DIR && OpenCopiedDirectory(device, entry_path).IsValid()) return true;
    const UniqueFd original =
        OpenInLayer(device, &LayerFds::lower, entry_path, O_PATH | O_NOFOLLOW);
    struct stat status {};
    if (fstat(original.Get(), &status) == 0 || entry.type == DT_CHR) {
      names.emplace(entry.name, S_ISDIR(status.st_mode));
    }
    return true;
  });
  return names;
}

}  // namespace flockfork
