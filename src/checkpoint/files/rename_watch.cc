#include "checkpoint/files/rename_watch.h"

#include <absl/synchronization/mutex.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/stat.h>

#include <cstring>
#include <thread>

#include "base/thread_start.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr size_t kMaxRenamedDirectoryCount = size_t{1} << 20;
constexpr Duration kDrainInterval = 50ms;

std::string EncodeHandle(const char* bytes) {
  uint32_t handle_bytes = 0;  // The first field of struct file_handle.
  std::memcpy(&handle_bytes, bytes, sizeof handle_bytes);
  return {bytes, sizeof(file_handle) + handle_bytes};
}

}  // namespace

class RenameWatch::Group {
 public:
  static Group& GetInstance() {
    static auto* const instance = new Group;
    return *instance;
  }

  // Without it, the events wait in the kernel until a watch starts or is asked.
  void StartDrainThread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (has_drain_thread_) return;
    has_drain_thread_ =
        TryStartThread([this] { std::thread(&Group::DrainEvents, this).detach(); }).ok();
  }

  bool MarkFileSystem(int directory_fd, const char* path) const {
    // Without FAN_ONDIR, the ignore mask drops only the events of other files.
    constexpr unsigned kFlags = FAN_MARK_ADD | FAN_MARK_FILESYSTEM | FAN_MARK_DONT_FOLLOW;
    return fanotify_mark(events_.Get(), kFlags | FAN_MARK_IGNORE_SURV, FAN_MOVE_SELF, directory_fd,
                         path) == 0 &&
           fanotify_mark(events_.Get(), kFlags, FAN_MOVE_SELF | FAN_ONDIR, directory_fd, path) == 0;
  }

  void ReadEvents() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    char buffer[4096];
    for (ssize_t size_bytes = 0; (size_bytes = read(events_.Get(), buffer, sizeof buffer)) > 0;) {
      fanotify_event_metadata event{};
      for (const char* next = buffer; next < buffer + size_bytes; next += event.event_len) {
        std::memcpy(&event, next, sizeof event);
        for (RenameWatch* const watch : watches) {
          if ((event.mask & FAN_Q_OVERFLOW) != 0 || event.event_len == sizeof event ||
              watch->renamed_handle_hashes_.size() == kMaxRenamedDirectoryCount) {
            watch->has_overflowed_ = true;
            continue;
          }
          watch->renamed_handle_hashes_.insert(
              absl::HashOf(EncodeHandle(next + sizeof event + sizeof(fanotify_event_info_fid))));
        }
      }
    }
  }

  absl::Mutex mutex;
  absl::flat_hash_set<RenameWatch*> watches ABSL_GUARDED_BY(mutex);

 private:
  [[noreturn]] void DrainEvents() {
    pthread_setname_np(pthread_self(), "ff-renames");
    for (pollfd entry{.fd = events_.Get(), .events = POLLIN};; poll(&entry, 1, /*timeout=*/-1)) {
      std::this_thread::sleep_for(kDrainInterval);
      const absl::MutexLock lock(&mutex);
      ReadEvents();
    }
  }

  const UniqueFd events_{fanotify_init(
      FAN_CLASS_NOTIF | FAN_REPORT_FID | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
      O_RDONLY)};
  bool has_drain_thread_ ABSL_GUARDED_BY(mutex) = false;
};

RenameWatch::RenameWatch() {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.mutex);
  group.ReadEvents();
  group.watches.insert(this);
}

RenameWatch::~RenameWatch() {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.mutex);
  group.watches.erase(this);
}

void RenameWatch::AddFileSystem(int directory_fd, const std::string& path) {
  Group& group = Group::GetInstance();
  struct stat status {};
  if (fstatat(directory_fd, path.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 ||
      !group.MarkFileSystem(directory_fd, path.c_str())) {
    return;
  }
  const absl::MutexLock lock(&group.mutex);
  group.StartDrainThread();
  devices_.insert(status.st_dev);
}

void RenameWatch::AddFileSystems(const RenameWatch& other) {
  const absl::MutexLock lock(&Group::GetInstance().mutex);
  devices_.insert(other.devices_.begin(), other.devices_.end());
}

std::optional<bool> RenameWatch::WasRenamed(dev_t device, const std::string& handle) const {
  Group& group = Group::GetInstance();
  const absl::MutexLock lock(&group.mutex);
  group.ReadEvents();
  if (renamed_handle_hashes_.contains(absl::HashOf(handle))) return true;
  const bool is_watched = !handle.empty() && devices_.contains(device);
  return is_watched ? std::optional(has_overflowed_) : std::nullopt;
}

std::string GetFileHandle(int directory_fd, const char* name) {
  alignas(file_handle) char buffer[sizeof(file_handle) + MAX_HANDLE_SZ] = {};
  auto* const handle = reinterpret_cast<file_handle*>(buffer);
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (name_to_handle_at(directory_fd, name, handle, &mount_id, AT_EMPTY_PATH) != 0) return "";
  return EncodeHandle(buffer);
}

}  // namespace flockfork
