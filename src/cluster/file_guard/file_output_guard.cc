#include "cluster/file_guard/file_output_guard.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <sys/ioctl.h>

#include <climits>

#include "base/pidfd.h"
#include "cluster/file_guard/guest_path.h"
#include "cluster/guest_error.h"
#include "process/remote_memory.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using Kind = FileOperation::Kind;

constexpr int kExecuteInKernel = -1;

// The link to the directory that restore/process_restore.cc substitutes for a missing one.
constexpr char kMissingDirectoryLink[] = "/flockfork (deleted)";

// Returns fewer bytes than `size_bytes` if the range ends in unmapped memory. Waits for pages that
// the clone has not fetched, unless `is_string` is set and a null byte precedes them.
absl::StatusOr<std::string> ReadMemory(pid_t tid, uint64_t address, size_t size_bytes,
                                       bool is_string = false) {
  std::string bytes(size_bytes, '\0');
  const std::span destination = std::as_writable_bytes(std::span(bytes));
  size_t read_bytes = ReadFetchedMemory(tid, address, destination);
  if (read_bytes < size_bytes && !(is_string && bytes.find('\0') < read_bytes)) {
    FF_ASSIGN_OR_RETURN(read_bytes, ReadMemoryUntilExit(tid, address, destination));
  }
  bytes.resize(read_bytes);
  return bytes;
}

// Returns InvalidArgument for arguments that the kernel would reject too.
absl::StatusOr<std::filesystem::path> ReadPath(pid_t tid, int directory_fd, uint64_t address,
                                               const std::string& working_directory) {
  FF_ASSIGN_OR_RETURN(const std::string bytes,
                      ReadMemory(tid, address, PATH_MAX, /*is_string=*/true));
  const size_t length = bytes.find('\0');
  if (length == 0 || length == std::string::npos) return absl::InvalidArgumentError("no path");
  const std::filesystem::path path = bytes.substr(0, length);
  if (path.is_absolute()) return path;
  const absl::StatusOr<std::string> directory =
      ReadProcLink(tid, directory_fd == AT_FDCWD ? "cwd" : absl::StrCat("fd/", directory_fd));
  if (absl::IsNotFound(directory.status())) return absl::InvalidArgumentError("no directory");
  FF_RETURN_IF_ERROR(directory.status());
  return (*directory == kMissingDirectoryLink ? working_directory : *directory) / path;
}

// Symbolic links are left to the parent's host, except for those that name a process. The working
// directory is removed, because a host that lacks it has substituted another.
std::string MakePortablePath(const std::string& path, const std::string& resolved_path,
                             const std::string& working_directory) {
  const bool names_process = path.starts_with("/proc/") || path.starts_with("/dev/fd/");
  const std::string& portable_path = names_process ? resolved_path : path;
  if (!portable_path.starts_with(working_directory + "/")) return portable_path;
  return absl::StrCat(".", portable_path.substr(working_directory.size()));
}

absl::StatusOr<FileOperation> DecodeOperation(pid_t tid, const seccomp_data& call,
                                              const std::string& working_directory) {
  const auto& arguments = call.args;
  const auto decode = [&](Kind kind, uint64_t directory_fd, uint64_t path_address,
                          uint64_t flags = 0) -> absl::StatusOr<FileOperation> {
    FF_ASSIGN_OR_RETURN(const auto path, ReadPath(tid, static_cast<int>(directory_fd), path_address,
                                                  working_directory));
    const bool follows_last_link = kind == Kind::kOpen && (flags & O_NOFOLLOW) == 0;
    FF_ASSIGN_OR_RETURN(const auto resolved_path, ResolveGuestPath(tid, path, follows_last_link));
    FileOperation operation{kind, resolved_path,
                            kind == Kind::kTruncate ? flags : static_cast<uint32_t>(flags),
                            MakePortablePath(path, resolved_path, working_directory)};
    if (operation.MayCreateTemporaryEntry()) {
      FF_ASSIGN_OR_RETURN(operation.has_existing_entry, HasGuestEntry(tid, resolved_path));
    }
    return operation;
  };
  const auto decode_move = [&](Kind kind, uint64_t source_directory_fd, uint64_t source_address,
                               uint64_t directory_fd, uint64_t path_address,
                               uint64_t flags = 0) -> absl::StatusOr<FileOperation> {
    FF_ASSIGN_OR_RETURN(const FileOperation source,
                        decode(kind, source_directory_fd, source_address));
    FF_ASSIGN_OR_RETURN(FileOperation operation, decode(kind, directory_fd, path_address, flags));
    operation.source_path = source.path;
    return operation;
  };
  switch (call.arch == AUDIT_ARCH_X86_64 ? call.nr : -1) {
    case SYS_open:
      return decode(Kind::kOpen, AT_FDCWD, arguments[0], arguments[1]);
    case SYS_openat:
      return decode(Kind::kOpen, arguments[0], arguments[1], arguments[2]);
    case SYS_openat2: {
      uint64_t flags = 0;  // The first field of struct open_how.
      FF_ASSIGN_OR_RETURN(const std::string bytes, ReadMemory(tid, arguments[2], sizeof flags));
      bytes.copy(reinterpret_cast<char*>(&flags), sizeof flags);
      return decode(Kind::kOpen, arguments[0], arguments[1], flags);
    }
    case SYS_creat:
      return decode(Kind::kOpen, AT_FDCWD, arguments[0], O_WRONLY | O_CREAT | O_TRUNC);
    case SYS_mkdir:
      return decode(Kind::kCreateDirectory, AT_FDCWD, arguments[0], arguments[1]);
    case SYS_mkdirat:
      return decode(Kind::kCreateDirectory, arguments[0], arguments[1], arguments[2]);
    case SYS_rename:
      return decode_move(Kind::kRename, AT_FDCWD, arguments[0], AT_FDCWD, arguments[1]);
    case SYS_renameat:
    case SYS_renameat2:
      return decode_move(Kind::kRename, arguments[0], arguments[1], arguments[2], arguments[3],
                         call.nr == SYS_renameat2 ? arguments[4] : 0);
    case SYS_link:
      return decode_move(Kind::kLink, AT_FDCWD, arguments[0], AT_FDCWD, arguments[1]);
    case SYS_linkat:
      return decode_move(Kind::kLink, arguments[0], arguments[1], arguments[2], arguments[3]);
    case SYS_symlink:
      return decode(Kind::kCreateSymbolicLink, AT_FDCWD, arguments[1]);
    case SYS_symlinkat:
      return decode(Kind::kCreateSymbolicLink, arguments[1], arguments[2]);
    case SYS_unlink:
    case SYS_rmdir:
      return decode(Kind::kRemove, AT_FDCWD, arguments[0], call.nr == SYS_rmdir ? AT_REMOVEDIR : 0);
    case SYS_unlinkat:
      return decode(Kind::kRemove, arguments[0], arguments[1], arguments[2]);
    case SYS_truncate:
      return decode(Kind::kTruncate, AT_FDCWD, arguments[0], arguments[1]);
    default:
      return absl::UnimplementedError("it is not an x86-64 program");
  }
}

}  // namespace

absl::StatusOr<FileOutputGuard> FileOutputGuard::Create(pid_t pid, int remote_listener_fd,
                                                        std::shared_ptr<FileOutputPolicy> policy,
                                                        const std::string& parent_directory) {
  FF_ASSIGN_OR_RETURN(UniqueFd pidfd, OpenPidfd(pid));
  FF_ASSIGN_OR_RETURN(UniqueFd listener, DuplicateRemoteFd(pidfd.Get(), remote_listener_fd));
  FF_ASSIGN_OR_RETURN(UniqueFd log, DuplicateRemoteFd(pidfd.Get(), STDERR_FILENO));
  // The daemon must not issue ioctls on any other file that a guest chooses.
  FF_ASSIGN_OR_RETURN(const std::string target,
                      ReadProcLink(getpid(), absl::StrCat("fd/", listener.Get())));
  if (target != "anon_inode:seccomp notify") {
    return MakeGuestError(EBADF, absl::StrFormat("fd=%d is not a listener", remote_listener_fd));
  }
  FF_ASSIGN_OR_RETURN(std::string working_directory, ReadProcLink(pid, "cwd"));
  if (working_directory == kMissingDirectoryLink && parent_directory.starts_with('/')) {
    working_directory = parent_directory;
  }
  FF_ASSIGN_OR_RETURN(auto background_processes,
                      BackgroundProcesses::Create(pid, std::move(pidfd)));
  return FileOutputGuard(std::move(listener), std::move(log), std::move(working_directory),
                         std::move(policy), std::move(background_processes));
}

absl::Status FileOutputGuard::ServeNotifications(const std::function<void()>& throttle) {
  while (true) {
    pollfd entry{.fd = listener_.Get(), .events = POLLIN};
    if (TEMP_FAILURE_RETRY(poll(&entry, 1, BackgroundProcesses::kCheckInterval.count())) < 0) {
      return MakeErrnoError("poll on a seccomp listener failed");
    }
    if ((entry.revents & POLLHUP) != 0) return absl::OkStatus();
    FF_RETURN_IF_ERROR(background_processes_.CheckTimeout());
    if (entry.revents == 0) continue;
    seccomp_notif notification{};
    if (ioctl(listener_.Get(), SECCOMP_IOCTL_NOTIF_RECV, &notification) == 0) {
      FF_RETURN_IF_ERROR(ServeNotification(notification));
      throttle();
    } else if (errno != ENOENT && errno != EINTR) {  // ENOENT: a signal has ended the call.
      return MakeErrnoError("SECCOMP_IOCTL_NOTIF_RECV failed");
    }
  }
}

absl::Status FileOutputGuard::ServeNotification(const seccomp_notif& notification) {
  const auto tid = static_cast<pid_t>(notification.pid);
  const absl::StatusOr<FileOperation> operation =
      DecodeOperation(tid, notification.data, working_directory_);
  // If the thread was killed, what has been read may belong to another process with its ID.
  if (ioctl(listener_.Get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &notification.id) != 0) {
    return absl::OkStatus();
  }
  if (!operation.ok() && !absl::IsInvalidArgument(operation.status())) {
    return AddContext(operation.status(), "cannot check the files of " + ReadProcessName(tid));
  }
  FileDecision decision = FileDecision::kAllow;
  if (operation.ok()) {
    FF_ASSIGN_OR_RETURN(decision, DecideOperation(tid, *operation));
  }
  absl::string_view advice = policy_->GetAdvice();
  switch (decision) {
    case FileDecision::kAllow:
    case FileDecision::kAllowOutputDirectory:
      SendResponse(notification.id, kExecuteInKernel);
      return absl::OkStatus();
    case FileDecision::kRedirectToLog:
      SendDescriptor(notification.id, log_.Get(), operation->flags);
      return absl::OkStatus();
    case FileDecision::kIgnore:
    case FileDecision::kFailAsCrossDevice:
      SendResponse(notification.id, decision == FileDecision::kIgnore ? 0 : EXDEV);
      return absl::OkStatus();
    case FileDecision::kFailAsExisting:
      SendResponse(notification.id, EEXIST);
      return absl::OkStatus();
    case FileDecision::kForbidSharedTemporaryPath:
      advice =
          "another task has created that path like a temporary one, so its name is not "
          "random; use mktemp, or a directory outside TMPDIR and /tmp";
      break;
    case FileDecision::kTooManyLogFiles:
      return absl::OutOfRangeError(absl::StrFormat(
          "the paths of the clone's log files exceed %d bytes in total; write fewer, or create "
          "them in a directory from mktemp -d",
          FileOutputPolicy::kMaxLogPathBytes));
    case FileDecision::kForbid:
      if (operation->kind == Kind::kCreateSymbolicLink) {
        advice = "create symbolic links in a directory from mktemp -d, or before the fork";
      }
      break;
  }
  return absl::FailedPreconditionError(
      absl::StrCat(ReadProcessName(tid), " writes to ", absl::CHexEscape(operation->path.string()),
                   ", where the clones' output would be lost; ", advice));
}

absl::StatusOr<FileDecision> FileOutputGuard::DecideOperation(pid_t tid,
                                                              const FileOperation& operation) {
  if (changes_ != nullptr && operation.kind == Kind::kRemove) {
    return changes_->RecordRemoval(tid, operation);
  }
  const bool was_temporary = policy_->IsTemporaryPath(operation.path);
  const FileDecision decision = policy_->CheckOperation(operation);
  if (operation.WritesToPath() && policy_->IsTemporaryPath(operation.path)) {
    if (!was_temporary) temporary_entries_->AddEntry(tid, operation.path);
    temporary_entries_->AddWrittenPath(operation.path);
  }
  if (changes_ == nullptr || !changes_->CollectsFiles()) return decision;
  if (decision == FileDecision::kForbid) {
    FF_RETURN_IF_ERROR(changes_->RecordOutput(operation));
    return FileDecision::kAllow;
  }
  const bool moves_own_entry =
      decision == FileDecision::kFailAsCrossDevice && changes_->IsOwnEntry(operation.source_path);
  return moves_own_entry ? FileDecision::kAllow : decision;
}

// `error_number` can be 0 or kExecuteInKernel. The response fails only if the thread died.
void FileOutputGuard::SendResponse(uint64_t notification_id, int error_number) const {
  seccomp_notif_resp response{.id = notification_id, .error = -error_number};
  if (error_number == kExecuteInKernel) {
    response = {.id = notification_id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  }
  TEMP_FAILURE_RETRY(ioctl(listener_.Get(), SECCOMP_IOCTL_NOTIF_SEND, &response));
}

void FileOutputGuard::SendDescriptor(uint64_t notification_id, int fd, uint64_t open_flags) const {
  seccomp_notif_addfd request{.id = notification_id,
                              .flags = SECCOMP_ADDFD_FLAG_SEND,
                              .srcfd = static_cast<uint32_t>(fd),
                              .newfd_flags = static_cast<uint32_t>(open_flags & O_CLOEXEC)};
  if (ioctl(listener_.Get(), SECCOMP_IOCTL_NOTIF_ADDFD, &request) < 0) {
    SendResponse(notification_id, errno);
  }
}

}  // namespace flockfork
