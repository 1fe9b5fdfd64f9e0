#include "cluster/file_guard/remaining_files.h"

#include <fcntl.h>

#include <algorithm>

#include "process/file_credentials.h"
#include "process/mounts.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

bool IsTemporaryEntry(const PrivateLayers::Entry& entry,
                      const std::vector<std::string>& temporary_directories) {
  const std::string directory = std::filesystem::path(entry.path).parent_path();
  return (entry.status.st_mode & (S_IRWXG | S_IRWXO)) == 0 &&
         std::ranges::count(temporary_directories, directory) > 0 &&
         !OpenWithoutLinks(entry.layer.lower_directory.Get(),
                           RebasePath(entry.path, entry.layer.view_path, "/"), O_PATH | O_NOFOLLOW)
              .ok();
}

}  // namespace

absl::Status VisitRemainingFiles(const PrivateLayers& layers, const proto::Credentials& credentials,
                                 const std::vector<std::string>& temporary_directories,
                                 FileChanges::Visitor visit) {
  std::string temporary_path;  // The entries below a directory follow it.
  return layers.VisitEntries([&](const PrivateLayers::Entry& entry) -> absl::Status {
    if (IsTemporaryEntry(entry, temporary_directories)) temporary_path = entry.path;
    if (!S_ISREG(entry.status.st_mode) || IsNonOutputPath(entry.path) ||
        (!temporary_path.empty() && IsWithin(entry.path, temporary_path))) {
      return absl::OkStatus();
    }
    const ScopedFileCredentials guest_credentials(credentials);
    const auto file = OpenWithoutLinks(entry.directory_fd, entry.name, O_RDONLY);
    FF_RETURN_IF_ERROR(AddContext(file.status(), "cannot collect " + entry.path));
    proto::FileChange change;
    change.set_kind(proto::FileChange::OUTPUT);
    change.set_path(entry.path);
    return visit(change, file->Get());
  });
}

}  // namespace flockfork
