#include "map/job/input_guard.h"

#include <fcntl.h>

#include "output/deleted_file.h"
#include "output/output_path.h"
#include "storage/url.h"

namespace flockfork {

void InputGuard::RetainFiles(const std::vector<std::string>& lane_paths, JobStorage& storage) {
  std::map<std::string, RetainedFile> files_by_path;  // Without the lock, since a mount can hang.
  for (const std::string& lane_path : lane_paths) {
    if (IsUrl(lane_path)) continue;
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(lane_path, error);
    if (!is_regular_file(path, error)) continue;
    RetainedFile file{.fd = storage.GetInputDescriptor(lane_path)};
    if (file.fd < 0) {
      file.owned_fd.Reset(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
      file.fd = file.owned_fd.Get();
    }
    // The script is not the cause of an earlier deletion or replacement.
    if (!IsSameFile(path, absl::StrCat("/proc/self/fd/", file.fd))) continue;
    file.version = ReadContentVersion(file.fd);
    files_by_path.emplace(path, std::move(file));
  }
  const absl::MutexLock lock(&mutex_);
  if (is_finished_) return;
  files_by_path_ = std::move(files_by_path);
  for (const auto& [path, file] : files_by_path_) {
    ScheduleDescriptorCall(RestoreDeletedFile, path, file.fd, file.version);
  }
}

void InputGuard::FinishFiles(bool should_restore) {
  const absl::MutexLock lock(&mutex_);
  is_finished_ = true;
  for (const auto& [path, file] : std::exchange(files_by_path_, {})) {
    if (should_restore) RestoreDeletedFile(path, file.fd, file.version);
    CancelCleanup(path);
  }
}

}  // namespace flockfork
