// Decides where each of a parent's mounts comes from on one host. Does no I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "process/mount_table.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

enum class MountSource {
  kNew,     // A procfs, devpts or /dev of the process's own.
  kHost,    // This host's path, whatever it holds.
  kShared,  // This host's path, which holds the parent's files.
  kServed,
};

struct PlannedMount {
  proto::Mount mount;
  MountSource source = MountSource::kHost;
  bool has_overlay = false;          // Keeps the writes to this host's path private.
  bool creates_mount_point = false;  // Although the mount is optional.

  bool HasPrivateWrites() const { return source == MountSource::kServed || has_overlay; }
};

// By mount point. Empty if the process can keep the mounts of its host.
using ViewPlan = std::map<std::string, PlannedMount>;

struct ViewPolicy {
  struct HostPath {
    std::string path;               // Canonical. It exists on this host.
    bool is_scratch_space = false;  // Of the setting files.host_paths.
  };

  std::vector<HostPath> host_paths;
  bool has_same_operating_system = false;
  bool serves_all_mounts = false;
  bool has_private_writes = false;  // Also on shared mounts and scratch space.
};

ViewPlan PlanView(const proto::Descriptor& descriptor, const MountTable& host_mounts,
                  const ViewPolicy& policy);

// Returns the mount that contains the canonical `path`, or null if `plan` is empty.
const PlannedMount* FindPlannedMount(const ViewPlan& plan, const std::string& path);

}  // namespace flockfork
