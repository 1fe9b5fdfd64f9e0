// The checks of `flockfork doctor`. Where it can, a check tries the feature instead of reading a
// version number.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "config/daemon_config.h"

namespace flockfork {

struct Diagnosis {
  std::string subject;
  absl::Status status;
  std::string remedy;       // What to do if `status` is an error.
  bool is_required = true;  // If false, an error costs only speed or an optional feature.
};

// What flockforkd needs from the kernel, and the privileges of the calling process.
std::vector<Diagnosis> DiagnoseMachine();

// Whether a local pool can start. Builds and discards a one-host network.
std::vector<Diagnosis> DiagnoseLocalPoolSupport();

// Whether a daemon with `config` can join its pool. Connects to each of its etcd_endpoints.
std::vector<Diagnosis> DiagnoseDeployment(const DaemonConfig& config);

// Whether the daemon at `socket_path`, or at the first host of a local pool, limits its clones.
Diagnosis DiagnoseCloneLimits(const std::filesystem::path& socket_path);
Diagnosis DiagnoseLocalCloneLimits();

}  // namespace flockfork
