#include "cluster/file_guard/file_changes.h"

#include <sys/xattr.h>

#include "cluster/file_guard/guest_path.h"
#include "process/mounts.h"
#include "proto/map_task.pb.h"
#include "protocol/task_files.h"
#include "protocol/view_inode.h"

namespace flockfork {
namespace {

using proto::FileChange;

constexpr size_t kMaxPathBytes = size_t{16} << 20;
constexpr size_t kMapNodeBytes = 96;

std::pair<int64_t, int64_t> GetTimeKey(const auto& time) { return {time.tv_sec, time.tv_nsec}; }

FileChange MakeChange(FileChange::Kind kind, const std::string& path) {
  FileChange change;
  change.set_kind(kind);
  change.set_path(path);
  return change;
}

bool HasAncestorIn(std::filesystem::path path, const std::set<std::string>& paths) {
  while (path.has_relative_path() && !paths.contains(path)) path = path.parent_path();
  return path.has_relative_path();
}

bool IsOpaqueDirectory(const PrivateLayers::Entry& entry) {
  const auto directory = OpenWithoutLinks(entry.directory_fd, entry.name, O_RDONLY | O_DIRECTORY);
  return directory.ok() && fgetxattr(directory->Get(), "trusted.overlay.opaque", nullptr, 0) > 0;
}

}  // namespace

FileChanges::FileChanges(const ProcessView& view, const proto::Credentials& credentials,
                         std::shared_ptr<const FileOutputPolicy> policy, bool collects_files)
    : view_(view),
      credentials_(credentials),
      policy_(std::move(policy)),
      collects_files_(collects_files) {
  clock_gettime(CLOCK_REALTIME_COARSE, &start_time_);
}

absl::StatusOr<FileDecision> FileChanges::RecordRemoval(pid_t tid, const FileOperation& operation) {
  view_.layers.CheckDiskSpace().IgnoreError();  // The check at the exit then fails too.
  const std::string path = operation.path;
  if (policy_->IsTemporaryPath(path)) return FileDecision::kAllow;
  const bool is_private = view_.IsPrivatePath(path);
  const auto entry = is_private ? FindOriginal(path) : FindSharedEntry(tid, path);
  if (!entry.has_value() || S_ISDIR(entry->st_mode) != ((operation.flags & AT_REMOVEDIR) != 0)) {
    return FileDecision::kAllow;
  }
  if (removed_inodes_by_path_.emplace(path, GetComparableInode(entry->st_ino)).second) {
    FF_RETURN_IF_ERROR(CheckPathBytes(path));
  }
  return is_private ? FileDecision::kAllow : FileDecision::kIgnore;
}

absl::Status FileChanges::RecordOutput(const FileOperation& operation) {
  const std::string path = operation.path;
  if (!view_.IsPrivatePath(path)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the program writes to %s, which belongs to the clone's host and cannot be collected; "
        "write to the working directory",
        path));
  }
  const bool is_rename = operation.kind == FileOperation::Kind::kRename;
  const bool is_open = operation.kind == FileOperation::Kind::kOpen;
  if (is_rename && is_replaced_by_path_.emplace(operation.source_path, true).second) {
    FF_RETURN_IF_ERROR(CheckPathBytes(operation.source_path));
  }
  const bool truncates =
      is_open && (operation.flags & (O_TRUNC | task_files::kKeepOriginalFlag)) == O_TRUNC;
  if (!is_replaced_by_path_.emplace(path, is_rename || truncates).second) return absl::OkStatus();
  // An overlay connects no other process to a FIFO, so the call would block.
  if (const auto original = FindOriginal(path); is_open && original.has_value() &&
                                                S_ISFIFO(original->st_mode) &&
                                                !removed_inodes_by_path_.contains(path)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the program writes to the FIFO %s, which cannot be collected; create it "
                        "after the fork point",
                        path));
  }
  return CheckPathBytes(path);
}

bool FileChanges::IsOwnEntry(const std::string& path) const {
  return view_.IsPrivatePath(path) && !FindOriginal(path).has_value();
}

absl::Status FileChanges::VisitChanges(Visitor visit) const {
  for (const std::string& path : policy_->GetLogFilePaths()) {
    FF_RETURN_IF_ERROR(visit(MakeChange(FileChange::LOG, path), -1));
  }
  FF_ASSIGN_OR_RETURN(const std::set<std::string> hidden_paths, ListHiddenPaths());
  for (const auto& [path, inode] : removed_inodes_by_path_) {
    // The call can have failed, or have removed another file than the original.
    if (view_.IsPrivatePath(path) && !HasAncestorIn(path, hidden_paths)) continue;
    FileChange change = MakeChange(FileChange::REMOVAL, path);
    change.set_inode(inode);
    FF_RETURN_IF_ERROR(visit(change, -1));
  }
  return view_.layers.VisitEntries(
      [&](const PrivateLayers::Entry& entry) { return VisitEntry(entry, visit); });
}

absl::StatusOr<std::set<std::string>> FileChanges::ListHiddenPaths() const {
  std::set<std::string> paths;
  if (removed_inodes_by_path_.empty()) return paths;
  FF_RETURN_IF_ERROR(view_.layers.VisitEntries([&](const PrivateLayers::Entry& entry) {
    const std::optional<struct stat> original = FindOriginal(entry.path);
    const bool is_copy = original.has_value() && !entry.IsDeletion() &&
                         GetTimeKey(original->st_mtim) == GetTimeKey(entry.status.st_mtim);
    if (S_ISDIR(entry.status.st_mode) ? IsOpaqueDirectory(entry) : !is_copy)
      paths.insert(entry.path);
    return absl::OkStatus();
  }));
  return paths;
}

std::optional<struct stat> FileChanges::FindOriginal(const std::string& path) const {
  const PlannedMount* const mount = FindPlannedMount(view_.plan, path);
  if (mount == nullptr) return std::nullopt;
  const PrivateLayers::Layer* const layer = view_.layers.FindLayer(
      mount->has_overlay ? mount->mount.mount_point() : "/", /*is_served=*/!mount->has_overlay);
  if (layer == nullptr) return std::nullopt;
  const absl::StatusOr<UniqueFd> file = OpenWithoutLinks(
      layer->lower_directory.Get(), RebasePath(path, layer->view_path, "/"), O_PATH | O_NOFOLLOW);
  struct stat status {};
  if (!file.ok() || fstat(file->Get(), &status) != 0) return std::nullopt;
  return status;
}

// Returns the entry unless the task has created it, or has linked it into a directory of its own.
std::optional<struct stat> FileChanges::FindSharedEntry(pid_t tid,
                                                        const std::filesystem::path& path) const {
  const absl::StatusOr<GuestDirectory> directory = OpenGuestDirectory(tid, path.parent_path());
  if (!directory.ok()) return std::nullopt;
  const ScopedFileCredentials guest_credentials(directory->credentials);
  const auto is_new = [this](const statx_timestamp& time) {
    return GetTimeKey(time) >= GetTimeKey(start_time_);
  };
  const int directory_fd = directory->fd.Get();
  struct statx status {};
  if (statx(directory_fd, "", AT_EMPTY_PATH, STATX_BTIME, &status) != 0 ||
      ((status.stx_mask & STATX_BTIME) != 0 && is_new(status.stx_btime)) ||
      statx(directory_fd, path.filename().c_str(), AT_SYMLINK_NOFOLLOW,
            STATX_BASIC_STATS | STATX_BTIME, &status) != 0 ||
      is_new((status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime)) {
    return std::nullopt;
  }
  const struct stat entry { .st_ino = status.stx_ino, .st_mode = status.stx_mode };
  return entry;
}

absl::Status FileChanges::CheckPathBytes(const std::string& new_path) {
  path_bytes_ += new_path.size() + kMapNodeBytes;
  if (path_bytes_ <= kMaxPathBytes) return absl::OkStatus();
  return absl::OutOfRangeError(absl::StrFormat(
      "the paths that a task has written or deleted exceed %d MiB; create such files in a "
      "directory from mktemp -d",
      kMaxPathBytes >> 20));
}

bool FileChanges::IsReplaced(std::filesystem::path path) const {
  if (removed_inodes_by_path_.contains(path)) return false;
  for (; path.has_relative_path(); path = path.parent_path()) {
    const auto entry = is_replaced_by_path_.find(path);
    if (entry != is_replaced_by_path_.end() && entry->second) return true;
  }
  return false;
}

absl::Status FileChanges::VisitEntry(const PrivateLayers::Entry& entry, Visitor visit) const {
  const struct stat& status = entry.status;
  if (!S_ISREG(status.st_mode) && !S_ISLNK(status.st_mode)) return absl::OkStatus();
  FileChange change = MakeChange(FileChange::OUTPUT, entry.path);
  if (policy_->IsTemporaryPath(entry.path)) {
    if (S_ISLNK(status.st_mode)) return absl::OkStatus();
    // Each task has its own overlay, so the guard has not seen the other task's entry.
    if (policy_->HasReusedName(entry.path) && !policy_->IsLogPath(entry.path)) {
      return absl::FailedPreconditionError(
          absl::StrFormat("the program leaves %s, where the clones' output would be lost; another "
                          "task has created that path like a temporary one, so its name is not "
                          "random; use mktemp, or a directory outside TMPDIR and /tmp",
                          entry.path));
    }
    // A file with a further name, such as an index, is not the task's.
    if (!collects_files_ || status.st_size == 0 || status.st_nlink > 1) return absl::OkStatus();
    change.set_kind(FileChange::TEMPORARY);
    change.set_temporary_name(policy_->RemoveTemporaryDirectory(entry.path).value_or(""));
  } else {
    if (!collects_files_ || IsNonOutputPath(entry.path) || policy_->IsLogPath(entry.path))
      return absl::OkStatus();
    // A link or a change of its mode also copies a file to the upper layer.
    const std::optional<struct stat> original = FindOriginal(entry.path);
    if (original.has_value() && !is_replaced_by_path_.contains(entry.path) &&
        !removed_inodes_by_path_.contains(entry.path) && original->st_size == status.st_size &&
        GetTimeKey(original->st_mtim) == GetTimeKey(status.st_mtim)) {
      return absl::OkStatus();
    }
    if (S_ISLNK(status.st_mode)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program creates the symbolic link %s, which cannot be collected; create it in a "
          "directory from mktemp -d, or before the fork point",
          entry.path));
    }
    // A file that was renamed and then renamed back has kept its time.
    change.set_replaces_file(original.has_value() && S_ISREG(original->st_mode) &&
                             IsReplaced(entry.path) &&
                             GetTimeKey(original->st_mtim) != GetTimeKey(status.st_mtim));
  }
  const ScopedFileCredentials guest_credentials(credentials_);
  const absl::StatusOr<UniqueFd> file = OpenWithoutLinks(entry.directory_fd, entry.name, O_RDONLY);
  FF_RETURN_IF_ERROR(AddContext(file.status(), "cannot collect " + entry.path));
  return visit(change, file->Get());
}

}  // namespace flockfork
