#pragma once

#include <absl/functional/function_ref.h>
#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// The upper layers of the overlays of one restored process, which receive its writes. Not
// thread-safe.
class PrivateLayers {
 public:
  struct Layer {
    std::string view_path;  // Where the process sees the layer's root.
    UniqueFd upper_directory;
    UniqueFd lower_directory;
    bool is_served = false;  // The one layer of all served mounts.
  };

  // Something that the process has created, changed or deleted.
  struct Entry {
    const Layer& layer;
    std::string path;  // As the process sees it.
    int directory_fd = -1;
    std::string name;
    struct stat status {};

    bool IsDeletion() const { return S_ISCHR(status.st_mode) && status.st_rdev == 0; }
  };

  // The layers are stored in `directory`, which does not exist yet. If its file system cannot hold
  // them, they are in memory.
  explicit PrivateLayers(std::filesystem::path directory);
  PrivateLayers(const PrivateLayers&) = delete;
  ~PrivateLayers();

  // Returns the root of an overlay on the detached mount `lower`. The calling thread has entered
  // the process's mount namespace, where a later mount has to cover its root directory.
  absl::StatusOr<UniqueFd> MountOverlay(UniqueFd lower, const std::string& view_path,
                                        bool is_served);

  // False if there are no layers, or if they are in memory.
  bool IsOnDisk() const;

  // Returns null if no call of MountOverlay has had these arguments.
  const Layer* FindLayer(const std::string& view_path, bool is_served) const;

  // Fails if a write can have got ENOSPC, which some programs ignore. It knows only the samples
  // of files/disk_space_watch.h, and adds one, so call it before files of the layers are deleted.
  absl::Status CheckDiskSpace() const;

  // Marks the layer of a process with one overlay, so that it can outlast the daemon.
  void RecordOwner(const std::string& owner) const;
  // Takes over the directory from an earlier daemon. Returns its owner, or an empty string.
  std::string AdoptDirectory();

  // Visits each directory before its entries. Can fail if the process changes them meanwhile.
  absl::Status VisitEntries(absl::FunctionRef<absl::Status(const Entry&)> visit) const;

 private:
  const std::filesystem::path directory_;
  const uint64_t initial_full_count_;
  bool has_directory_ = false;
  std::vector<Layer> layers_;
};

}  // namespace flockfork
