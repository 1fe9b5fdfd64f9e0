#include "map/resident/loaded_files.h"

#include <absl/strings/str_split.h>
#include <sys/mman.h>

#include <set>

#include "protocol/map/inherited_path.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;

// The files and directories that the program itself has written, renamed or deleted.
class OwnChanges {
 public:
  void AddChange(const FileLogEntry& entry, const fs::path& path) {
    if (entry.version.inode != 0) file_ids_.emplace(entry.device, entry.version.inode);
    paths_.insert((path / "").lexically_normal());
  }

  bool AffectsPath(fs::path path) const {
    for (; path.has_relative_path(); path = path.parent_path()) {
      if (paths_.contains((path / "").lexically_normal())) return true;
    }
    return false;
  }

  bool AffectsFile(const FileLogEntry& entry, const fs::path& path) const {
    return file_ids_.contains({entry.device, entry.version.inode}) || AffectsPath(path);
  }

 private:
  std::set<std::pair<uint64_t, uint64_t>> file_ids_;
  std::set<fs::path> paths_;
};

absl::Status MakeChangeError(const std::string& path, bool is_missing = false) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s has changed%s since the resident parent loaded it; restart `flockfork serve`", path,
      is_missing ? " (it is missing)" : ""));
}

}  // namespace

absl::Status LoadedFiles::StartLog(bool is_for_stored_image) {
  log_fd_.Reset(memfd_create("flockfork-loaded-files", MFD_CLOEXEC));
  if (!log_fd_.IsValid()) return MakeErrnoError("cannot create the log of loaded files");
  const std::string log_path = absl::StrCat("/proc/", getpid(), "/fd/", log_fd_.Get());
  setenv(kFileLogVariable, log_path.c_str(), /*replace=*/1);
  if (is_for_stored_image) setenv(kStoredImageVariable, "1", /*replace=*/1);
  ExportPath(log_path, kFileLogFd);
  return absl::OkStatus();
}

absl::Status LoadedFiles::FinishLog(pid_t parent_pid) {
  parent_pid_ = parent_pid;
  FileLogEntries entries;
  FF_RETURN_IF_ERROR(ReadFileLog(log_fd_.Get(), [&](const FileLogEntry& entry, std::string text) {
    if (text.starts_with('/')) entries.emplace_back(entry, std::move(text));
  }));
  write_ahead_logs_ =
      ResolveDatabaseAccesses(entries, std::bind_front(&LoadedFiles::LocateFile, this));
  const uint64_t own_mount_id = ReadMountId("/");
  const uint64_t parent_mount_id = ReadMountId(GetProcPath(parent_pid, "root"));
  // In reverse, so that `later_changes` follow each entry, and the first read of a path counts.
  OwnChanges later_changes;
  OwnChanges detached_files;
  std::map<std::string, std::pair<FileVersion, bool>> first_reads;
  std::map<std::pair<uint64_t, uint64_t>, int> unwritten_stream_counts;
  for (; !entries.empty(); entries.pop_back()) {
    const auto& [entry, text] = entries.back();
    const std::string path = text.substr(0, text.find('\0'));
    const bool is_in_container = entry.root_mount_id != own_mount_id;
    // An earlier step of a script can have had a container of its own.
    const bool is_reachable = !is_in_container || entry.root_mount_id == parent_mount_id;
    if (entry.access == FileAccess::kChange) {
      written_paths_.insert(path);
      later_changes.AddChange(entry, path);
      // The program has created this output, and so has loaded nothing from it.
      if (entry.version == FileVersion() && detached_files.AffectsPath(path))
        first_reads.erase(path);
    } else if (entry.access == FileAccess::kUnwrittenStreamClose) {
      ++unwritten_stream_counts[{entry.device, entry.version.inode}];
    } else if (entry.access == FileAccess::kStreamOpen) {
      if (--unwritten_stream_counts[{entry.device, entry.version.inode}] < 0) {
        written_paths_.insert(path);
        later_changes.AddChange(entry, path);
      }
    } else if (entry.access == FileAccess::kDetachment) {
      detached_files.AddChange(entry, path);
    } else if (entry.access == FileAccess::kRead) {
      first_reads[path] = {entry.version, !is_reachable || later_changes.AffectsFile(entry, path)};
    } else if (is_reachable) {
      const std::string root = is_in_container ? GetProcPath(parent_pid, "root") : "";
      const std::string target = text.substr(path.size() + 1);
      const bool may_have_changed =
          later_changes.AffectsPath(path) || later_changes.AffectsPath(target);
      link_targets_[{path, is_in_container}] =
          may_have_changed ? LocateFile(path, is_in_container) : root + target;
    }
  }
  for (const auto& [path, read] : first_reads) AddFile(path, read.first, read.second);
  is_written_ = std::bind_front(&OwnChanges::AffectsPath, std::move(later_changes));
  FF_RETURN_IF_ERROR(AddMappedFiles());
  if (parent_mount_id == own_mount_id) return absl::OkStatus();
  std::map<uint64_t, std::string> mount_roots = ReadMountRoots();
  for (const auto& [path, file] : files_) {
    if (file.is_in_container)
      mount_roots_.insert(mount_roots.extract(ReadMountId(LocateFile(path, file.is_in_container))));
  }
  return absl::OkStatus();
}

void LoadedFiles::ComputeChecksums(uint64_t max_total_bytes, const std::stop_token& stop_token) {
  std::multimap<uint64_t, std::string> paths_by_size;
  for (const auto& [path, file] : files_) {
    if (!file.is_temporary) paths_by_size.emplace(file.version.size_bytes, path);
  }
  for (const auto& [size_bytes, path] : paths_by_size) {
    if (size_bytes > max_total_bytes || stop_token.stop_requested()) return;
    max_total_bytes -= size_bytes;
    const LoadedFile& file = files_.at(path);
    checksums_.AddFile(path, LocateFile(path, file.is_in_container), file.version, stop_token);
  }
}

absl::Status LoadedFiles::CheckFilesAreUnchanged() {
  for (const auto& [path, file] : files_) {
    const std::optional<FileVersion> version = ReadVersion(path, file.is_in_container);
    if (version.has_value() ? *version == file.version : file.is_temporary) continue;
    if (version.has_value() &&
        checksums_.HasSameContents(path, LocateFile(path, file.is_in_container), *version)) {
      continue;
    }
    return MakeChangeError(path, /*is_missing=*/!version.has_value());
  }
  for (const auto& [path, log] : write_ahead_logs_) {
    struct stat status {};
    stat(LocateFile(path, log.is_in_container).c_str(), &status);
    if (log.has_changed || log.HasNewCommit(status.st_size, ToNanoseconds(status.st_mtim)))
      return MakeChangeError(path);
  }
  for (const auto& [link, target] : link_targets_) {
    if (LocateFile(link.first, link.second) != target) return MakeChangeError(link.first);
  }
  if (mount_roots_.empty()) return absl::OkStatus();
  std::map<uint64_t, std::string> mount_roots = ReadMountRoots();
  for (const auto& [mount_id, root] : mount_roots_) {
    if (mount_roots[mount_id] != root)
      return MakeChangeError("the source of the bind mount " + root);
  }
  return absl::OkStatus();
}

std::string LoadedFiles::DescribeFiles() const {
  std::string text;
  for (const auto& [path, file] : files_) {
    if (file.is_temporary) continue;
    struct stat status {};
    stat(LocateFile(path, file.is_in_container).c_str(), &status);
    absl::StrAppend(&text, path, " ", file.version.size_bytes, " ", ToNanoseconds(status.st_mtim),
                    "\n");
  }
  return text;
}

std::vector<LoadedFiles::ReadFile> LoadedFiles::ListReadFiles() const {
  std::vector<ReadFile> read_files;
  for (const auto& [path, file] : files_) {
    struct stat status {};
    if (file.is_temporary || IsWrittenByProgram(path) ||
        stat(LocateFile(path, file.is_in_container).c_str(), &status) != 0) {
      continue;
    }
    read_files.push_back(
        {path, file.version.size_bytes, ToNanoseconds(status.st_mtim), file.is_in_container});
  }
  return read_files;
}

std::string LoadedFiles::LocateFile(const std::string& path, bool is_in_container) const {
  if (is_in_container)
    return GetProcPath(parent_pid_, "root") + ResolvePathOfProcess(parent_pid_, path);
  std::error_code error;
  return fs::weakly_canonical(path, error);
}

std::optional<FileVersion> LoadedFiles::ReadVersion(const std::string& path,
                                                    bool is_in_container) const {
  return ReadFileVersion(AT_FDCWD,
                         (is_in_container ? LocateFile(path, is_in_container) : path).c_str());
}

std::map<uint64_t, std::string> LoadedFiles::ReadMountRoots() const {
  constexpr size_t kRootIndex = 3;
  std::map<uint64_t, std::string> roots;
  for (const absl::string_view line : absl::StrSplit(
           ReadProcFile(parent_pid_, "mountinfo").value_or(""), '\n', absl::SkipEmpty())) {
    roots.emplace(ParseNumber(line), GetWord(SplitWords(line), kRootIndex));
  }
  return roots;
}

void LoadedFiles::AddFile(const std::string& path, const FileVersion& version,
                          bool may_have_changed) {
  // A wrapper outside the parent's container may have opened the file.
  const std::optional<FileVersion> own_version = ReadVersion(path, /*is_in_container=*/false);
  LoadedFile file{
      .version = version,
      .is_in_container = !own_version.has_value() || own_version->inode != version.inode};
  const std::optional<FileVersion> final_version = ReadVersion(path, file.is_in_container);
  // The program can reach a file through its working directory that has no usable absolute path.
  const bool is_hidden = !final_version.has_value() && errno == EACCES;
  file.is_temporary = is_hidden || (may_have_changed && !final_version.has_value());
  if (may_have_changed) file.version = final_version.value_or(version);
  files_.emplace(path, file);
}

// The dynamic linker opens the executable and the libraries without the shim.
absl::Status LoadedFiles::AddMappedFiles() {
  FF_ASSIGN_OR_RETURN(const std::vector<ProcMapping> mappings, ReadMappings(parent_pid_, "maps"));
  for (const ProcMapping& mapping : mappings) {
    if (!mapping.name.starts_with('/') || (mapping.protection & PROT_WRITE) != 0 ||
        files_.contains(mapping.name)) {
      continue;
    }
    if (const auto version = ReadVersion(mapping.name, /*is_in_container=*/true)) {
      AddFile(mapping.name, *version, /*may_have_changed=*/false);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
