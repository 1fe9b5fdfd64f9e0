#pragma once

#include <memory>
#include <optional>

#include "files/file_client.h"
#include "files/view/disk_guard.h"
#include "files/view/process_view.h"
#include "files/view/read_history.h"
#include "files/view/view_users.h"

namespace flockfork {

class ViewFileSystem;

// The settings and resources of a host that all its views share.
struct ViewHost {
  std::filesystem::path layer_directory;
  std::filesystem::path runtime_directory;
  std::vector<std::string> scratch_paths;
  bool serves_all_mounts = false;
  std::unique_ptr<ReadHistory> read_history = std::make_unique<ReadHistory>();
  std::unique_ptr<DiskGuard> disk_guard = std::make_unique<DiskGuard>(layer_directory);
};

// Makes every host serve the local mounts that this host does not share. The host on which a stored
// image was captured would otherwise give its clones later files than all other hosts do.
absl::Status ServeUnsharedMounts(proto::Descriptor& descriptor);

// One parent's files as the processes of one host see them. Thread-safe.
class FileView {
 public:
  // Both must outlive this object.
  FileView(const ViewHost& host, FileClient& client);
  ~FileView();

  // Whether this host needs the parent's host for any file.
  bool HasServedMounts(const proto::Descriptor& descriptor) const;

  // The result must not outlive this object. See ViewPolicy for `has_private_writes`.
  absl::StatusOr<std::shared_ptr<ProcessView>> PrepareProcess(const proto::Descriptor& descriptor,
                                                              bool has_private_writes,
                                                              TimePoint deadline);
  ViewUsers& GetUsers() { return users_; }
  DiskGuard& GetDiskGuard() { return *host_.disk_guard; }

 private:
  ViewPolicy CreatePolicy() const;
  ViewPlan CreatePlan(const proto::Descriptor& descriptor, const MountTable& host_mounts,
                      TimePoint deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool HasSameSystemFiles(TimePoint deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status FetchStartupAnswers(TimePoint deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ViewHost& host_;
  FileClient& client_;
  ViewUsers users_;

  absl::Mutex mutex_;
  std::optional<ViewPolicy> policy_ ABSL_GUARDED_BY(mutex_);
  std::string operating_system_digest_ ABSL_GUARDED_BY(mutex_);  // The parent's.
  bool is_source_silent_ ABSL_GUARDED_BY(mutex_) = false;        // It has not described its /usr.
  std::unique_ptr<ViewFileSystem> file_system_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
