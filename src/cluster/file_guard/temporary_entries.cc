#include "cluster/file_guard/temporary_entries.h"

#include <fcntl.h>

#include "cluster/file_guard/temporary_names.h"
#include "process/file_credentials.h"

namespace flockfork {
namespace {

constexpr size_t kMaxDirectoryCount = 8;
constexpr int kMaxDepth = 16;

}  // namespace

void TemporaryEntries::AddEntry(pid_t tid, const std::filesystem::path& path) {
  if (!directories_.contains(path.parent_path())) {
    if (directories_.size() == kMaxDirectoryCount) return;
    absl::StatusOr<GuestDirectory> handle = OpenGuestDirectory(tid, path.parent_path());
    if (!handle.ok()) return;
    directories_[path.parent_path()].handle = *std::move(handle);
  }
  Directory& directory = directories_[path.parent_path()];
  if (directory.names.size() < TemporaryNames::kMaxNameCount)
    directory.names.insert(path.filename());
}

void TemporaryEntries::RemoveEntries() const {
  for (const auto& [path, directory] : directories_) {
    const ScopedFileCredentials guest_credentials(directory.handle.credentials);
    for (const std::string& name : directory.names)
      RemoveTree(directory.handle.fd.Get(), path / name, /*depth=*/0);
  }
}

void TemporaryEntries::AddWrittenPath(const std::filesystem::path& path) {
  if (written_path_hashes_.size() < TemporaryNames::kMaxNameCount)
    written_path_hashes_.insert(hash_value(path));
}

// Follows no symbolic link, which the daemon would resolve outside the guest's root directory.
void TemporaryEntries::RemoveTree(int directory_fd, const std::filesystem::path& path,
                                  int depth) const {
  if (!written_path_hashes_.contains(hash_value(path))) return;
  const std::string name = path.filename();
  if (unlinkat(directory_fd, name.c_str(), /*flags=*/0) == 0 || errno != EISDIR) return;
  const UniqueFd fd(
      openat(directory_fd, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!fd.IsValid() || depth == kMaxDepth) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/thread-self/fd/" + std::to_string(fd.Get()),
                                                 error);
       entry != end(entry); entry.increment(error)) {
    RemoveTree(fd.Get(), path / entry->path().filename(), depth + 1);
  }
  unlinkat(directory_fd, name.c_str(), AT_REMOVEDIR);
}

}  // namespace flockfork
