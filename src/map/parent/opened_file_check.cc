#include "map/parent/opened_file_check.h"

#include <unistd.h>

#include "map/file_checksum.h"

namespace flockfork {
namespace {

bool IsMissing(const OpenedFile& file) { return file.version == FileVersion(); }

bool HaveEqualContent(const OpenedFile& file, const OpenedFile& other_file) {
  return IsMissing(file) == IsMissing(other_file) && file.checksum == other_file.checksum &&
         file.version.size_bytes == other_file.version.size_bytes;
}

}  // namespace

absl::Status CompareWithParentFiles(const ProcessDescription& parent,
                                    std::span<const OpenedFile> files) {
  for (const OpenedFile& file : files) {
    const std::string path = parent.LocateFile(file.path);
    OpenedFile parent_file;
    if (access(path.c_str(), R_OK) == 0) {
      parent_file.version = ReadFileVersion(AT_FDCWD, path.c_str()).value_or(FileVersion());
    }
    if (parent_file.version == file.version) continue;  // Both hosts have the very same file.
    if (IsMissing(file)) return MakeOpenedFileError(file.path, "is missing on a clone's host");
    if (IsMissing(parent_file)) {
      return MakeOpenedFileError(file.path, "is missing on the parent's host");
    }
    FF_ASSIGN_OR_RETURN(parent_file.checksum, ComputeFileChecksum(path, parent_file.version));
    if (!HaveEqualContent(file, parent_file)) {
      return MakeOpenedFileError(file.path, "differs between the parent's host and a clone's");
    }
  }
  return absl::OkStatus();
}

absl::Status OpenedFileCheck::CheckTaskOutput(const TaskOutput& output) {
  std::vector<OpenedFile> new_files;
  for (const OpenedFile& file : output.opened_files) {
    const auto [entry, is_new] = files_by_path_.try_emplace(file.path, file);
    if (is_new) new_files.push_back(file);
    if (!HaveEqualContent(file, entry->second)) {
      return MakeOpenedFileError(file.path, "has changed during the job, or differs between hosts");
    }
  }
  return new_files.empty() ? absl::OkStatus() : parent_.CheckOpenedFiles(new_files);
}

}  // namespace flockfork
