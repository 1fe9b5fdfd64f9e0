#include "map/job/input_guard.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <future>
#include <thread>

#include "base/time.h"
#include "output/deleted_file.h"
#include "output/output_path.h"
#include "storage/url.h"

namespace flockfork {
namespace {

// Afterwards the cleanup process takes over, so that a hung mount does not delay the exit.
constexpr Duration kCheckTimeout = 3s;

}  // namespace

void InputGuard::RetainPaths(const std::vector<std::string>& lane_paths) {
  constexpr rlim_t kDescriptorsPerLane = 3;
  constexpr rlim_t kOtherDescriptorCount = 256;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (kDescriptorsPerLane * lane_paths.size() + kOtherDescriptorCount <= limit.rlim_cur) {
    RetainLanes(lane_paths, /*storage=*/nullptr);
  }
}

void InputGuard::RetainFiles(const std::vector<std::string>& lane_paths, JobStorage& storage) {
  RetainLanes(lane_paths, &storage);
}

void InputGuard::RetainLanes(const std::vector<std::string>& lane_paths, JobStorage* storage) {
  for (const std::string& lane_path : lane_paths) {
    if (IsUrl(lane_path)) continue;
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(lane_path, error);
    if (!is_regular_file(path, error)) continue;
    RetainedFile file{.fd = storage == nullptr ? -1 : storage->GetInputDescriptor(lane_path)};
    if (file.fd < 0) {
      const int flags = storage == nullptr ? O_PATH : O_RDONLY | O_NONBLOCK;
      file.owned_fd.Reset(open(path.c_str(), flags | O_CLOEXEC));
      file.fd = file.owned_fd.Get();
    }
    // The script is not the cause of an earlier deletion or replacement.
    if (!IsSameFile(path, absl::StrCat("/proc/self/fd/", file.fd))) continue;
    file.version = ReadContentVersion(file.fd);
    const absl::MutexLock lock(&mutex_);  // Only now, since a mount can hang.
    if (!has_restored_) files_by_path_.insert_or_assign(path, std::move(file));
  }
}

void InputGuard::ScheduleRestoration() {
  const absl::MutexLock lock(&mutex_);
  if (has_restored_) return;
  is_scheduled_ = true;
  for (const auto& [path, file] : files_by_path_) {
    ScheduleDescriptorCall(IsFileDeleted, RestoreDeletedFile, path, file.fd, file.version);
  }
}

void InputGuard::ReleaseFiles() {
  const absl::MutexLock lock(&mutex_);
  if (has_restored_) return;
  for (const auto& [path, file] : std::exchange(files_by_path_, {})) CancelCleanup(path);
}

void InputGuard::RestoreFiles() {
  const absl::MutexLock lock(&mutex_);
  has_restored_ = true;
  bool has_hung_mount = false;
  for (const auto& [path, file] : files_by_path_) {
    // This check needs no file server, whose reply even the exit of a process can have to await.
    std::error_code error;
    const std::string link_path = absl::StrCat("/proc/self/fd/", file.fd);
    if (!is_scheduled_ && std::filesystem::read_symlink(link_path, error) == path) continue;
    if (!has_hung_mount) {
      std::packaged_task<bool()> check(std::bind_front(IsFileDeleted, path, file.fd));
      std::future<bool> is_deleted = check.get_future();
      std::thread(std::move(check)).detach();
      has_hung_mount = is_deleted.wait_for(kCheckTimeout) == std::future_status::timeout;
      if (!has_hung_mount && is_deleted.get()) RestoreDeletedFile(path, file.fd, file.version);
    }
    if (has_hung_mount) {
      ScheduleDescriptorCall(IsFileDeleted, RestoreDeletedFile, path, file.fd, file.version);
    } else {
      CancelCleanup(path);
    }
  }
}

}  // namespace flockfork
