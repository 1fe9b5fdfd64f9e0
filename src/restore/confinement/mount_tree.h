#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>

#include "process/mounts.h"

namespace flockfork {

// Returns a detached bind mount of `source_fd`, from which nothing propagates to the source.
absl::StatusOr<UniqueFd> CreateBindMount(int source_fd, bool is_recursive,
                                         uint64_t recursive_attributes = 0,
                                         uint64_t propagation = MS_PRIVATE);

bool IsTemporaryDirectory(const std::string& path);

// A root directory under construction, mounted on top of the calling thread's own. That thread has
// entered the clone's mount namespace. Nothing is ever created in a file system of the host.
class MountTree {
 public:
  // `credentials` are the guest's.
  explicit MountTree(const proto::Credentials& credentials) : credentials_(credentials) {}

  // Returns a detached tmpfs with `files`, the first of which is its root. Call it before the
  // first AttachMount.
  absl::StatusOr<UniqueFd> CreateTmpfs(
      const google::protobuf::RepeatedPtrField<proto::CopiedFile>& files,
      const std::vector<std::string>& options = {});

  // Allows CreateMountPoint to create entries in that overlay.
  void AddOverlay(int root_fd);

  // Returns NotFound if the tree lacks `path`.
  absl::StatusOr<UniqueFd> OpenPath(const std::string& path) const;
  // Creates `path` and its missing ancestors.
  absl::StatusOr<UniqueFd> CreateMountPoint(const std::filesystem::path& path, bool is_directory);

  // Makes `directory` and its ancestors mount points, which the clone cannot rename.
  absl::Status PinDirectory(const std::filesystem::path& directory) const;

  // The first mount is the root, whose `mount_point_fd` is ignored.
  absl::Status AttachMount(UniqueFd mount, const std::string& path, int mount_point_fd,
                           uint64_t attributes);

  // Applies the mounts' attributes, and returns the root directory.
  absl::StatusOr<UniqueFd> FinishTree();

 private:
  absl::StatusOr<UniqueFd> ReplaceWithTmpfs(const std::string& path, int directory_fd);

  const proto::Credentials& credentials_;
  UniqueFd root_;
  std::set<dev_t> own_devices_;
  std::vector<std::pair<UniqueFd, uint64_t>> deferred_attributes_;
};

}  // namespace flockfork
