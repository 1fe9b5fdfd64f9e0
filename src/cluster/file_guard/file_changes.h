// The daemon's end of protocol/task_files.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "cluster/file_guard/file_output_policy.h"
#include "files/view/process_view.h"

namespace flockfork {

namespace proto {
class FileChange;
}

// What the processes of one task have written and deleted. The overlays have the content. The
// guard's calls add what they cannot tell: a deletion from a rename, and a replacement from an
// append. Not thread-safe.
class FileChanges {
 public:
  // The descriptor is that of a written file, or else -1.
  using Visitor = absl::FunctionRef<absl::Status(const proto::FileChange&, int)>;

  // `view` and `credentials` are those of the task's process, and must outlive the object.
  FileChanges(const ProcessView& view, const proto::Credentials& credentials,
              std::shared_ptr<const FileOutputPolicy> policy, bool collects_files);

  bool CollectsFiles() const { return collects_files_; }

  // Called before the thread `tid` deletes an entry. Returns kIgnore if other tasks share it.
  absl::StatusOr<FileDecision> RecordRemoval(pid_t tid, const FileOperation& operation);

  // Called before a write that the policy forbids. Fails unless it can be collected.
  absl::Status RecordOutput(const FileOperation& operation);

  // Returns whether only this task has an entry at `path`.
  bool IsOwnEntry(const std::string& path) const;

  // The processes must have ended.
  absl::Status VisitChanges(Visitor visit) const;

 private:
  // Returns the paths at which the layers hide the original, with all below it.
  absl::StatusOr<std::set<std::string>> ListHiddenPaths() const;
  // Returns the entry that the overlay of the private `path` has in its lower layer.
  std::optional<struct stat> FindOriginal(const std::string& path) const;
  std::optional<struct stat> FindSharedEntry(pid_t tid, const std::filesystem::path& path) const;
  absl::Status CheckPathBytes(const std::string& new_path);
  bool IsReplaced(std::filesystem::path path) const;
  absl::Status VisitEntry(const PrivateLayers::Entry& entry, Visitor visit) const;

  const ProcessView& view_;
  const proto::Credentials& credentials_;
  const std::shared_ptr<const FileOutputPolicy> policy_;
  const bool collects_files_;
  timespec start_time_{};  // By the clock of file times.
  std::map<std::string, uint64_t> removed_inodes_by_path_;
  // For each output path, whether its first call has discarded or moved what was there.
  std::map<std::string, bool> is_replaced_by_path_;
  size_t path_bytes_ = 0;
};

}  // namespace flockfork
