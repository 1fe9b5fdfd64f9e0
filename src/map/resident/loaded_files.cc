#include "map/resident/loaded_files.h"

#include <sys/mman.h>

#include <cstring>

#include "base/procfs.h"
#include "base/text_file.h"
#include "map/inherited_path.h"

namespace flockfork {
namespace {

constexpr size_t kMaxLogBytes = size_t{256} << 20;  // About 2 million opens.

}  // namespace

absl::Status LoadedFiles::StartLog() {
  log_fd_.Reset(memfd_create("flockfork-loaded-files", MFD_CLOEXEC));
  if (!log_fd_.IsValid()) return MakeErrnoError("cannot create the log of loaded files");
  log_path_ = absl::StrCat("/proc/", getpid(), "/fd/", log_fd_.Get());
  setenv(kFileLogVariable, log_path_.c_str(), /*replace=*/1);
  ExportPath(log_path_, kFileLogFd);
  return absl::OkStatus();
}

absl::Status LoadedFiles::FinishLog(pid_t parent_pid) {
  parent_pid_ = parent_pid;
  FF_ASSIGN_OR_RETURN(const std::string log, ReadTextFile(log_path_, kMaxLogBytes));
  FileLogEntry entry;
  for (size_t offset = 0; offset + sizeof entry <= log.size(); offset += entry.path_length) {
    std::memcpy(&entry, &log[offset], sizeof entry);
    offset += sizeof entry;
    AddEntry(entry, log.substr(offset, entry.path_length));
  }
  for (auto& [path, file] : files_) {
    // A wrapper outside the parent's container may have opened the file.
    const std::optional<FileVersion> own_version = ReadVersion(path, /*is_in_container=*/false);
    file.is_in_container = !own_version.has_value() || own_version->inode != file.version.inode;
    const std::optional<FileVersion> version = ReadVersion(path, file.is_in_container);
    file.is_temporary = !version.has_value();
    if (file.is_written) file.version = version.value_or(file.version);
  }
  return absl::OkStatus();
}

absl::Status LoadedFiles::CheckFilesAreUnchanged() const {
  for (const auto& [path, file] : files_) {
    const std::optional<FileVersion> version = ReadVersion(path, file.is_in_container);
    if (version.has_value() ? *version == file.version : file.is_temporary) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s has changed%s since the resident parent loaded it; restart `flockfork serve`", path,
        version.has_value() ? "" : " (it is missing)"));
  }
  return absl::OkStatus();
}

std::optional<FileVersion> LoadedFiles::ReadVersion(const std::string& path,
                                                    bool is_in_container) const {
  if (!is_in_container) return ReadFileVersion(AT_FDCWD, path.c_str());
  const std::string resolved_path = ResolvePathOfProcess(parent_pid_, path);
  return ReadFileVersion(AT_FDCWD,
                         absl::StrCat(GetProcPath(parent_pid_, "root"), resolved_path).c_str());
}

void LoadedFiles::AddEntry(const FileLogEntry& entry, const std::string& path) {
  const int access_mode = entry.open_flags & O_ACCMODE;
  const bool is_read = access_mode != O_WRONLY && (entry.open_flags & (O_TRUNC | O_APPEND)) == 0;
  if (is_read) files_.try_emplace(path, LoadedFile{entry.version});
  if (access_mode != O_RDONLY && files_.contains(path)) files_[path].is_written = true;
}

}  // namespace flockfork
