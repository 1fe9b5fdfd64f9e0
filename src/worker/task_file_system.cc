#include "worker/task_file_system.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <climits>
#include <cstdio>

#include "base/socket_io.h"
#include "protocol/map/file_checksum.h"

namespace flockfork {
namespace {

namespace fs = std::filesystem;
using file_delegation::kExecuteInKernel;
using file_delegation::Kind;
using file_delegation::Request;

constexpr size_t kReadBytes = 128 << 10;

struct TaskPath {
  bool IsPrivate() const {
    std::error_code error;
    // A directory of the host has a private counterpart only to hold the task's entries.
    return host_path.empty() ||
           (exists(private_path, error) &&
            !(is_directory(private_path, error) && is_directory(host_path, error)));
  }

  // Returns whether the host's directory lacks an entry that the task has created in it.
  bool HasUnlistedEntry() const {
    std::error_code error;
    return is_directory(host_path, error) &&
           std::ranges::any_of(
               fs::directory_iterator(private_path, error),
               [&](const fs::path& path) { return !exists(host_path / path.filename(), error); });
  }

  fs::path host_path;  // Empty if the host's entry is hidden.
  fs::path private_path;
};

int GetErrorNumber(int result) { return result < 0 ? errno : 0; }

bool IgnoresHostEntry(const Request& request) {
  return request.kind == Kind::kOpen && (request.flags & file_delegation::kOpenPrivateFlag) != 0;
}

int CopyTree(const fs::path& source, const fs::path& destination, bool removes_source) {
  std::error_code error;
  fs::copy(source, destination, fs::copy_options::recursive | fs::copy_options::overwrite_existing,
           error);
  if (!error && removes_source) remove_all(source, error);
  return error.value();
}

int RenameOrLink(const Request& request, const TaskPath& source, const TaskPath& destination) {
  const bool is_rename = request.kind == Kind::kRename;
  if (!source.IsPrivate()) {
    if (!request.creates_output) return kExecuteInKernel;
    // The worker's /proc is not the task's.
    if (source.host_path.native().starts_with("/proc/")) return EXDEV;
    if ((request.flags & RENAME_EXCHANGE) != 0) return EXDEV;
    // Other tasks need a source that is not this task's own.
    return CopyTree(source.host_path, destination.private_path,
                    is_rename && request.is_source_temporary);
  }
  const char* const old_path = source.private_path.c_str();
  const char* const new_path = destination.private_path.c_str();
  if (!request.creates_output) return EXDEV;
  return GetErrorNumber(is_rename ? renameat2(AT_FDCWD, old_path, AT_FDCWD, new_path, request.flags)
                                  : link(old_path, new_path));
}

// Returns the reply. `result_fd` is set by a successful open.
int ExecuteOperation(const Request& request, const TaskPath& path, UniqueFd& result_fd) {
  const auto flags = static_cast<int>(request.flags);
  if (request.kind == Kind::kListDirectory) return kExecuteInKernel;
  if (!path.IsPrivate() && !IgnoresHostEntry(request)) {
    std::error_code error;
    if (!request.creates_output || is_directory(path.host_path, error)) return kExecuteInKernel;
    const bool keeps_content = request.kind != Kind::kOpen || (flags & O_TRUNC) == 0;
    if (keeps_content && is_regular_file(path.host_path, error)) {
      const int error_number =
          CopyTree(path.host_path, path.private_path, /*removes_source=*/false);
      if (error_number != 0) return error_number;
    }
  }
  const char* const private_path = path.private_path.c_str();
  switch (request.kind) {
    case Kind::kOpen:
      // SECCOMP_IOCTL_NOTIF_ADDFD rejects a descriptor with O_PATH.
      result_fd.Reset(open(private_path, (flags & ~O_PATH) | O_CLOEXEC, DEFFILEMODE));
      return GetErrorNumber(result_fd.Get());
    case Kind::kCreateDirectory:
      return GetErrorNumber(mkdir(private_path, ACCESSPERMS));
    case Kind::kRemove:
      return GetErrorNumber(unlinkat(AT_FDCWD, private_path, flags));
    case Kind::kTruncate:
      return GetErrorNumber(truncate(private_path, static_cast<off_t>(request.flags)));
    case Kind::kAccessMetadata:
      return GetErrorNumber(access(private_path, F_OK));
    default:  // readlink. No private file is a symbolic link.
      return access(private_path, F_OK) == 0 ? EINVAL : errno;
  }
}

absl::StatusOr<std::string> EncodeFile(const fs::path& path, size_t max_encoded_bytes) {
  const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeErrnoError("cannot open %s", path.filename().native());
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

bool HaveEqualContent(const std::string& path, const std::string& other_path) {
  const std::optional<FileVersion> version = ReadFileVersion(AT_FDCWD, path.c_str());
  const std::optional<FileVersion> other_version = ReadFileVersion(AT_FDCWD, other_path.c_str());
  return version.has_value() && other_version.has_value() &&
         version->size_bytes == other_version->size_bytes &&
         ComputeFileChecksum(path, *version) == ComputeFileChecksum(other_path, *other_version);
}

// Returns `path` or the files below it. Follows no symbolic link.
std::vector<fs::path> ListNonEmptyFiles(const fs::path& path) {
  std::vector<fs::path> paths{path};
  std::error_code error;
  if (is_directory(symlink_status(path, error))) {
    for (fs::recursive_directory_iterator entry(path, error); entry != end(entry);
         entry.increment(error)) {
      paths.push_back(*entry);
    }
  }
  std::erase_if(paths, [&error](const fs::path& file_path) {
    return !is_regular_file(symlink_status(file_path, error)) || is_empty(file_path, error);
  });
  return paths;
}

}  // namespace

absl::Status TaskFileSystem::AttachSocket(UniqueFd socket) {
  socket_ = std::move(socket);
  char byte = 0;
  ReceiveAll(socket_.Get(), &byte, sizeof byte, &root_);
  if (root_.IsValid()) return absl::OkStatus();
  return absl::UnavailableError("cannot receive the tmpfs for the files of a task");
}

absl::Status TaskFileSystem::ServeRequest() {
  Request request;
  UniqueFd attached_fd;
  const int error = ReceiveAll(socket_.Get(), &request, sizeof request, &attached_fd);
  std::string text(error == 0 ? request.path_bytes + request.source_path_bytes : 0, '\0');
  if (error != 0 || ReceiveAll(socket_.Get(), text.data(), text.size()) != 0) {
    socket_.Reset();
    return absl::OkStatus();
  }
  if (request.kind == Kind::kReplaceLogFile) {
    log_file_paths_.insert(std::move(text));
    SendAll(socket_.Get(), &kExecuteInKernel, sizeof kExecuteInKernel);
    return absl::OkStatus();
  }
  if (request.kind == Kind::kCreateTemporaryEntry) {
    temporary_directories_[fs::path(text).parent_path()] = std::move(attached_fd);
    temporary_paths_.insert(text);
    SendAll(socket_.Get(), &kExecuteInKernel, sizeof kExecuteInKernel);
    return absl::OkStatus();
  }
  if (request.kind == Kind::kCreateSymbolicLink) {
    if (request.creates_output) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program creates the symbolic link %s, which cannot be collected; create it in a "
          "directory from mktemp -d, or before the fork point",
          text));
    }
    SendAll(socket_.Get(), &kExecuteInKernel, sizeof kExecuteInKernel);
    return absl::OkStatus();
  }
  if (request.kind == Kind::kRemove && request.flags == file_delegation::kHideEntryFlag) {
    const file_delegation::Reply reply = HideEntry(text);
    SendAll(socket_.Get(), &reply, sizeof reply);
    return absl::OkStatus();
  }
  const auto make_path = [this](const std::string& path) {
    return TaskPath{IsHidden(path) ? "" : path, GetPrivatePath(path)};
  };
  const TaskPath path = make_path(text.substr(0, request.path_bytes));
  if (request.kind == Kind::kListDirectory && path.HasUnlistedEntry()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the program lists %s without glibc's readdir, and would miss the files that its task has "
        "written there; write them to a directory that the task creates",
        path.host_path.native()));
  }
  if (std::error_code ignored_error; request.creates_output) {
    const bool uses_host_entry = !IgnoresHostEntry(request) && !path.IsPrivate();
    if (uses_host_entry && is_fifo(path.host_path, ignored_error)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program writes to the FIFO %s, which cannot be collected; create it in a directory "
          "from mktemp -d",
          path.host_path.native()));
    }
    const bool discards_content = request.kind == Kind::kRename ||
                                  (request.kind == Kind::kOpen && (request.flags & O_TRUNC) != 0);
    if (discards_content && uses_host_entry && is_regular_file(path.host_path, ignored_error)) {
      replaced_paths_.insert(path.host_path);
    }
    // The parent's host may have a directory that this host lacks.
    create_directories(path.private_path.parent_path(), ignored_error);
  }
  UniqueFd result_fd;
  const auto reply = static_cast<file_delegation::Reply>(
      request.source_path_bytes > 0
          ? RenameOrLink(request, make_path(text.substr(request.path_bytes)), path)
          : ExecuteOperation(request, path, result_fd));
  // A plain run would not get this error, and the program may ignore it.
  if (reply == EMFILE || reply == ENFILE || reply == ENOMEM || reply == ENOSPC) {
    return absl::UnknownError(absl::ErrnoToStatus(reply, "the worker cannot provide " +
                                                             text.substr(0, request.path_bytes))
                                  .message());
  }
  if (request.kind == Kind::kRemove && reply == 0) hidden_paths_.insert(text);
  if (request.kind == Kind::kRename && reply == 0 && !request.is_source_temporary) {
    HideRenamedEntry(text.substr(request.path_bytes));
  }
  SendAll(socket_.Get(), &reply, sizeof reply, result_fd.Get());  // Fails only after an exit.
  return absl::OkStatus();
}

absl::StatusOr<std::vector<TaskFile>> TaskFileSystem::ReadFiles(size_t& max_encoded_bytes) const {
  std::vector<TaskFile> files;
  if (!root_.IsValid()) return files;
  const std::string root_path = GetPrivatePath("");
  std::error_code error;
  for (fs::recursive_directory_iterator entry(root_path, error); entry != end(entry);
       entry.increment(error)) {
    if (!entry->is_regular_file(error)) continue;
    const std::string path = entry->path().native().substr(root_path.size());
    FF_ASSIGN_OR_RETURN(std::string content, EncodeFile(entry->path(), max_encoded_bytes));
    max_encoded_bytes -= content.size();
    const bool replaces_host_file =
        replaced_paths_.contains(path) ||
        (renamed_paths_.contains(path) && !HaveEqualContent(path, entry->path()));
    files.push_back({path, std::move(content), replaces_host_file});
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list the files of a task");
  return files;
}

absl::StatusOr<std::vector<TaskFile>> TaskFileSystem::ReadTemporaryFiles(
    size_t& max_encoded_bytes) const {
  std::vector<TaskFile> files;
  for (const fs::path& temporary_path : temporary_paths_) {
    const fs::path directory = temporary_path.parent_path();
    const fs::path root =
        absl::StrCat("/proc/thread-self/fd/", temporary_directories_.at(directory).Get());
    for (const fs::path& path : ListNonEmptyFiles(root / temporary_path.filename())) {
      // A file with a further name, such as an index, is not the task's.
      if (std::error_code error; hard_link_count(path, error) > 1) continue;
      absl::StatusOr<std::string> content = EncodeFile(path, max_encoded_bytes);
      FF_RETURN_IF_ERROR(
          AddContext(content.status(), "the task has not deleted " + temporary_path.native()));
      max_encoded_bytes -= content->size();
      std::string name =
          absl::StrReplaceAll(path.lexically_relative(root).native(), {{"%", "%25"}, {"/", "%2F"}});
      if (name.size() > NAME_MAX)
        name = absl::StrCat(files.size(), "%", name.substr(name.size() - NAME_MAX / 2));
      files.push_back({directory / name, *std::move(content)});
    }
  }
  return files;
}

file_delegation::Reply TaskFileSystem::HideEntry(const std::string& path) {
  std::error_code error;
  if (!std::ranges::all_of(
          fs::directory_iterator(is_symlink(fs::path(path), error) ? "" : path, error),
          std::bind_front(&TaskFileSystem::IsHidden, this)) ||
      (rmdir(GetPrivatePath(path).c_str()) != 0 && errno == ENOTEMPTY)) {
    return ENOTEMPTY;
  }
  hidden_paths_.insert(path);
  return 0;
}

void TaskFileSystem::HideRenamedEntry(const fs::path& path) {
  if (IsHidden(path)) return;
  hidden_paths_.insert(path);
  // The host's files stay at their paths, where a later file of the task replaces them.
  std::error_code error;
  if (is_regular_file(path, error)) renamed_paths_.insert(path);
  for (fs::recursive_directory_iterator entry(path, error); entry != end(entry);
       entry.increment(error)) {
    if (entry->is_regular_file(error)) renamed_paths_.insert(entry->path());
  }
}

bool TaskFileSystem::IsHidden(fs::path path) const {
  for (; !hidden_paths_.empty() && path.has_relative_path(); path = path.parent_path()) {
    if (hidden_paths_.contains(path)) return true;
  }
  return false;
}

fs::path TaskFileSystem::GetPrivatePath(const std::string& path) const {
  return absl::StrCat("/proc/thread-self/fd/", root_.Get(), path);
}

}  // namespace flockfork
