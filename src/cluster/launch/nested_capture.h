#pragma once

#include "checkpoint/capture_request.h"
#include "cluster/host/clone_attempt.h"

namespace flockfork {

// Completes `request` for a guest that is the clone of `attempt` or one of its descendants.
inline void DescribeEnclosingAttempt(const std::shared_ptr<CloneAttempt>& attempt,
                                     CaptureRequest& request) {
  request.has_collapse_filter = attempt->GetProcess().HasCollapseFilter();
  const auto& libraries = attempt->GetDescriptor().loaded_libraries();
  request.inherited_libraries.assign(libraries.begin(), libraries.end());
  request.describe_inherited_memory = [attempt](uint64_t marker_address) {
    return attempt->GetProcess().GetMemory().DescribeProcess(marker_address);
  };
}

}  // namespace flockfork
