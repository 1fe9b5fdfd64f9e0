#include "worker/file_collection.h"

#include <absl/strings/str_replace.h>

#include <climits>
#include <filesystem>

#include "proto/map_task.pb.h"
#include "protocol/framing.h"

namespace flockfork {
namespace {

constexpr size_t kReadBytes = 128 << 10;
constexpr size_t kMaxFrameBytes = size_t{16} * PATH_MAX;
constexpr Duration kFrameTimeout = 600s;

absl::StatusOr<std::string> EncodeFile(const UniqueFd& file, const std::filesystem::path& path,
                                       size_t max_encoded_bytes) {
  TaskOutputEncoder encoder;
  std::vector<char> buffer(kReadBytes);
  while (encoder.GetEncodedBytes() <= max_encoded_bytes) {
    const ssize_t byte_count = read(file.Get(), buffer.data(), buffer.size());
    if (byte_count < 0) return MakeErrnoError("cannot read %s", path.filename().native());
    if (byte_count == 0) break;
    encoder.AppendText(std::string_view(buffer.data(), byte_count));
  }
  const std::string_view content = encoder.FinishOutput({});
  if (content.size() <= max_encoded_bytes) return std::string(content);
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s exceeds the %d MiB that remain for the compressed output and files of one task",
      path.filename().native(), max_encoded_bytes >> 20));
}

// Returns a path whose base name has the path in the temporary directory, with "%2F" for a slash.
std::string FlattenTemporaryPath(const proto::FileChange& change, size_t file_index) {
  std::string name = absl::StrReplaceAll(change.temporary_name(), {{"%", "%25"}, {"/", "%2F"}});
  if (name.size() > NAME_MAX) {
    name = absl::StrCat(file_index, "%", name.substr(name.size() - NAME_MAX / 2));
  }
  return change.path().substr(0, change.path().size() - change.temporary_name().size()) + name;
}

}  // namespace

absl::Status ReceiveFileChanges(int process_fd, bool keeps_temporary_files,
                                size_t max_encoded_bytes, TaskOutput& output) {
  while (true) {
    proto::FileChange change;
    UniqueFd file;
    FF_RETURN_IF_ERROR(ReceiveFrame(process_fd, change, kMaxFrameBytes, kFrameTimeout, &file));
    if (change.kind() == proto::FileChange::END) {
      return change.error().empty() ? absl::OkStatus()
                                    : absl::FailedPreconditionError(change.error());
    }
    if (change.kind() == proto::FileChange::LOG) {
      output.log_file_paths.insert(change.path());
    } else if (change.kind() == proto::FileChange::REMOVAL) {
      output.removals.push_back({change.inode(), change.path()});
    } else {
      const bool is_temporary = change.kind() == proto::FileChange::TEMPORARY;
      if (is_temporary && !keeps_temporary_files) continue;
      absl::StatusOr<std::string> content = EncodeFile(file, change.path(), max_encoded_bytes);
      if (!content.ok()) {
        return is_temporary
                   ? AddContext(content.status(), "the task has not deleted " + change.path())
                   : content.status();
      }
      max_encoded_bytes -= content->size();
      std::vector<TaskFile>& files = is_temporary ? output.temporary_files : output.files;
      files.push_back({is_temporary ? FlattenTemporaryPath(change, files.size()) : change.path(),
                       *std::move(content), change.replaces_file()});
    }
  }
}

}  // namespace flockfork
