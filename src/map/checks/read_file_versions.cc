#include "map/checks/read_file_versions.h"

namespace flockfork {
namespace {

using ReadFile = proto::ReadFileList::File;

bool HaveOneVersion(const ReadFile& left, const ReadFile& right) {
  return left.size_bytes() == right.size_bytes() &&
         left.modification_time_ns() == right.modification_time_ns() &&
         (left.inode() == right.inode() || left.inode() == 0 || right.inode() == 0);
}

// The local files of another machine, and the settings of any, were never the parent's.
bool IsLaterThanCapture(const ReadFile& file, const std::string& boot_id,
                        const proto::ProgramDescription& program) {
  return program.capture_time_ns() != 0 && file.update_time_ns() > program.capture_time_ns() &&
         (!file.is_local() || boot_id == program.capture_boot_id()) &&
         !file.path().starts_with("/etc/");
}

absl::Status MakeChangeError(const ReadFile& file, const char* continuation) {
  return absl::FailedPreconditionError(absl::StrCat(
      "each task opens ", file.path(), " after the fork point, and that file has changed ",
      file.is_served() ? "on the parent's host " : "", continuation));
}

}  // namespace

absl::Status ReadFileVersions::AddTask(const std::string& serialized_list,
                                       const proto::ProgramDescription& program) {
  proto::ReadFileList list;
  if (!list.ParseFromString(serialized_list)) {
    return absl::DataLossError("the list of the files that a task has read is malformed");
  }
  for (const ReadFile& file : list.files()) {
    if (IsLaterThanCapture(file, list.boot_id(), program)) {
      return MakeChangeError(file,
                             "since the program was detached; submit the program again, or use "
                             "`flockfork serve --detach --replace`");
    }
    const ReadFile& first =
        first_reads_.try_emplace({file.is_local() ? list.boot_id() : "", file.path()}, file)
            .first->second;
    // Two versions that no worker has seen are private copies.
    if (!HaveOneVersion(first, file) && (first.is_current() || file.is_current())) {
      return MakeChangeError(file, "during the job; repeat the job");
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
