#pragma once

#include "base/unique_fd.h"
#include "files/view/private_layers.h"
#include "files/view/view_plan.h"

namespace flockfork {

class FuseServer;

// The files of one restored process. RestoreMounts completes it.
struct ProcessView {
  explicit ProcessView(std::filesystem::path layer_directory)
      : layers(std::move(layer_directory)) {}

  // Whether writes to the canonical `path` go to `layers`.
  bool IsPrivatePath(const std::string& path) const {
    const PlannedMount* const mount = FindPlannedMount(plan, path);
    return mount != nullptr && mount->HasPrivateWrites();
  }

  ViewPlan plan;
  bool serves_all_mounts = false;  // As in ViewPolicy.
  UniqueFd served_mount;           // A detached mount of the ViewFileSystem.
  FuseServer* server = nullptr;    // Of that mount.
  PrivateLayers layers;
  std::shared_ptr<void> disk_space_watch;  // Of the disk of `layers`.
};

}  // namespace flockfork
