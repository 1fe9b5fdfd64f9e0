#include "checkpoint/files/fanotify_group.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstring>
#include <thread>
#include <utility>

#include "base/thread_start.h"
#include "base/time.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr absl::string_view kWatchedTypes[] = {"btrfs", "ext4", "f2fs", "tmpfs", "xfs", "zfs"};
constexpr unsigned kMarkFlags = FAN_MARK_ADD | FAN_MARK_FILESYSTEM | FAN_MARK_DONT_FOLLOW;
constexpr size_t kFileSystemIdBytes = 4;
constexpr Duration kDrainInterval = 50ms;

// The root directories of all ext4 volumes have one handle. Only the first half of `file_system_id`
// is equal for all subvolumes of Btrfs.
std::string EncodeHandle(const char* file_system_id, const char* bytes) {
  uint32_t handle_bytes = 0;  // The first field of struct file_handle.
  std::memcpy(&handle_bytes, bytes, sizeof handle_bytes);
  return std::string(file_system_id, kFileSystemIdBytes)
      .append(bytes, sizeof(file_handle) + handle_bytes);
}

void ParseRecords(const char* record, const char* end, FanotifyGroup::Event& event) {
  for (fanotify_event_info_header header{}; record < end; record += header.len) {
    std::memcpy(&header, record, sizeof header);
    const char* const bytes = record + sizeof(fanotify_event_info_fid);
    std::string handle = EncodeHandle(record + offsetof(fanotify_event_info_fid, fsid), bytes);
    const char* const name = bytes + handle.size() - kFileSystemIdBytes;
    if (header.info_type == FAN_EVENT_INFO_TYPE_NEW_DFID_NAME) {
      event.new_directory_handle = std::move(handle);
      event.new_name = name;
    } else if (header.info_type == FAN_EVENT_INFO_TYPE_DFID_NAME ||
               header.info_type == FAN_EVENT_INFO_TYPE_OLD_DFID_NAME) {
      event.handle = std::move(handle);
      event.name = name;
    } else {
      (event.handle.empty() ? event.handle : event.target_handle) = std::move(handle);
    }
  }
}

}  // namespace

bool IsLocalDataMount(const MountEntry& mount) {
  return !IsSystemPath(mount.mount_point) &&
         std::ranges::count(kWatchedTypes, mount.file_system_type) > 0;
}

FanotifyGroup::FanotifyGroup(Options options)
    : options_(std::move(options)),
      events_(fanotify_init(FAN_CLASS_NOTIF | FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC |
                                options_.report_flags,
                            O_RDONLY)) {}

bool FanotifyGroup::AddMark(int directory_fd, const std::string& path) const {
  // Without FAN_ONDIR, the ignore mask drops only the events of other files.
  return (!options_.reports_only_directories ||
          fanotify_mark(events_.Get(), kMarkFlags | FAN_MARK_IGNORE_SURV, options_.mask,
                        directory_fd, path.c_str()) == 0) &&
         fanotify_mark(events_.Get(), kMarkFlags, options_.mask | FAN_ONDIR, directory_fd,
                       path.c_str()) == 0;
}

bool FanotifyGroup::HasMark(const MountEntry& mount) const {
  constexpr int kMinorBits = 20;  // Of the kernel's own device numbers.
  const std::pair<absl::string_view, absl::string_view> numbers = absl::StrSplit(mount.device, ':');
  const uint64_t device = ParseNumber(numbers.first) << kMinorBits | ParseNumber(numbers.second);
  return absl::StrContains(
      ReadProcFile(getpid(), absl::StrCat("fdinfo/", events_.Get())).value_or(""),
      absl::StrFormat("fanotify sdev:%x ", device));
}

bool FanotifyGroup::MarkFileSystem(int root_fd, const MountEntry& mount) {
  if (!IsLocalDataMount(mount)) return false;
  if (!AddMark(root_fd, "." + mount.mount_point)) {
    if (errno != EXDEV || mount.file_system_type != "btrfs") return false;
    // The kernel takes such a mark only at the top-level subvolume, and applies it to all.
    if (!HasMark(mount)) {
      const absl::StatusOr<UniqueFd> top_level = CreateDetachedMount(
          "btrfs", {"source=" + mount.source, "subvolid=5", "ro"}, MOUNT_ATTR_RDONLY);
      if (!top_level.ok() || !AddMark(top_level->Get(), ".") || !HasMark(mount)) return false;
    }
  }
  const absl::MutexLock lock(&mutex);
  // Without the thread, the events wait in the kernel until a watch starts or is asked.
  has_drain_thread_ =
      has_drain_thread_ ||
      TryStartThread([this] { std::thread(&FanotifyGroup::DrainEvents, this).detach(); }).ok();
  return true;
}

void FanotifyGroup::RemoveMarks() const {
  fanotify_mark(events_.Get(), FAN_MARK_FLUSH | FAN_MARK_FILESYSTEM, 0, AT_FDCWD, nullptr);
}

void FanotifyGroup::ReadEvents() {
  char buffer[4096];
  bool starts_batch = true;
  for (ssize_t size_bytes = 0; (size_bytes = read(events_.Get(), buffer, sizeof buffer)) > 0;) {
    fanotify_event_metadata metadata{};
    for (const char* next = buffer; next < buffer + size_bytes; next += metadata.event_len) {
      std::memcpy(&metadata, next, sizeof metadata);
      Event event{.mask = metadata.mask, .pid = metadata.pid};
      event.starts_batch = std::exchange(starts_batch, false);
      ParseRecords(next + sizeof metadata, next + metadata.event_len, event);
      options_.handle_event(event);
    }
  }
}

void FanotifyGroup::DrainEvents() {
  pthread_setname_np(pthread_self(), "ff-fanotify");
  for (pollfd entry{.fd = events_.Get(), .events = POLLIN};; poll(&entry, 1, /*timeout=*/-1)) {
    std::this_thread::sleep_for(kDrainInterval);
    const absl::MutexLock lock(&mutex);
    ReadEvents();
  }
}

std::string GetFileHandle(int fd) {
  alignas(file_handle) char buffer[sizeof(file_handle) + MAX_HANDLE_SZ] = {};
  auto* const handle = reinterpret_cast<file_handle*>(buffer);
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  struct statfs file_system {};
  if (name_to_handle_at(fd, "", handle, &mount_id, AT_EMPTY_PATH) != 0 ||
      fstatfs(fd, &file_system) != 0) {
    return "";
  }
  return EncodeHandle(reinterpret_cast<const char*>(&file_system.f_fsid), buffer);
}

}  // namespace flockfork
