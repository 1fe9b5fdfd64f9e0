#include "map/shim/inherited_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "base/text_file.h"
#include "map/shim/descriptors.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/merged_file_guard.h"
#include "protocol/task_files.h"

namespace flockfork {
namespace {

struct DetachedFile {
  std::string content;
  // Descriptors with equal status flags and offsets are taken to be duplicates of each other.
  std::map<std::pair<int, off_t>, std::vector<int>> fds_by_flags_and_offset;
};

std::map<std::string, DetachedFile>& GetFilesByPath() {
  static auto* const files = new std::map<std::string, DetachedFile>;
  return *files;
}

}  // namespace

absl::Status DetachOutputFile(int fd) {
  const UniqueFd duplicate(fcntl(fd, F_DUPFD_CLOEXEC, 0));
  FF_ASSIGN_OR_RETURN(const UniqueFd null_fd, OpenNullDevice());
  const std::string path = FindReplacedPath(fd).value_or(GetDescriptorTarget(fd));
  FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, null_fd.Get()));
  absl::StatusOr<std::string> content =
      ReadTextFile(absl::StrCat("/proc/self/fd/", duplicate.Get()));
  FF_RETURN_IF_ERROR(AddContext(content.status(),
                                "a file is open for writing at the fork point, and "
                                "--collect-directory would need a copy for each task"));
  FF_RETURN_IF_ERROR(LogFileAccess(FileAccess::kDetachment, AT_FDCWD, path.c_str()));
  DetachedFile& file = GetFilesByPath()[path];
  file.content = *std::move(content);
  const int flags = fcntl(duplicate.Get(), F_GETFL) & (O_ACCMODE | O_APPEND);
  file.fds_by_flags_and_offset[{flags, lseek(duplicate.Get(), 0, SEEK_CUR)}].push_back(fd);
  return absl::OkStatus();
}

void ForgetDetachedDescriptor(int fd) {
  for (auto& [path, file] : GetFilesByPath()) {
    for (auto& [flags_and_offset, fds] : file.fds_by_flags_and_offset) std::erase(fds, fd);
    std::erase_if(file.fds_by_flags_and_offset,
                  [](const auto& entry) { return entry.second.empty(); });
  }
  std::erase_if(GetFilesByPath(),
                [](const auto& entry) { return entry.second.fds_by_flags_and_offset.empty(); });
}

std::vector<std::string> ListDetachedFiles() {
  std::vector<std::string> paths;
  for (const auto& [path, file] : GetFilesByPath()) paths.push_back(path);
  return paths;
}

absl::Status ReopenDetachedFiles() {
  for (auto& [path, file] : GetFilesByPath()) {
    // A resident parent can outlive its temporary directory. The new one is private too.
    if (const auto directory = std::filesystem::path(path).parent_path();
        access(directory.c_str(), F_OK) != 0 && errno == ENOENT) {
      std::error_code error;
      create_directories(directory, error);
    }
    // The host's file must be neither copied nor marked as stale.
    const UniqueFd private_copy(
        open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_TRUNC | task_files::kKeepOriginalFlag,
             DEFFILEMODE));
    FF_RETURN_IF_ERROR(WriteTextFile(path, file.content));
    for (const auto& [flags_and_offset, fds] : file.fds_by_flags_and_offset) {
      const UniqueFd new_fd(open(path.c_str(), flags_and_offset.first | O_CLOEXEC));
      if (!new_fd.IsValid() || lseek(new_fd.Get(), flags_and_offset.second, SEEK_SET) < 0) {
        return MakeErrnoError("cannot reopen %s", path);
      }
      for (const int fd : fds) FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, new_fd.Get()));
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
