#include "map/job/input_guard.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "output/deleted_file.h"
#include "output/output_path.h"
#include "storage/url.h"

namespace flockfork {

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
  for (const auto& [path, file] : files_by_path_) {
    ScheduleDescriptorCall(RestoreDeletedFile, path, file.fd, file.version);
  }
}

void InputGuard::ReleaseFiles() {
  const absl::MutexLock lock(&mutex_);
  for (const auto& [path, file] : std::exchange(files_by_path_, {})) CancelCleanup(path);
}

void InputGuard::RestoreFiles() {
  const absl::MutexLock lock(&mutex_);
  has_restored_ = true;
  for (const auto& [path, file] : std::exchange(files_by_path_, {})) {
    RestoreDeletedFile(path, file.fd, file.version);
    CancelCleanup(path);
  }
}

}  // namespace flockfork
