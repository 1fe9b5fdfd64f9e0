// Uses libc alone, because libflockfork includes it.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "protocol/guest_protocol.h"

namespace flockfork {

// Calls `append` with the consecutive parts of the host list of a fork that names no clone hosts:
// $FLOCKFORK_CLONE_HOSTS, or else the nodes of all components of the enclosing Slurm job.
// NOLINTBEGIN(concurrency-mt-unsafe): only a concurrent setenv is unsafe.
template <typename Append>
void VisitDefaultCloneHosts(Append append) {
  const auto append_variable = [&](std::string_view separator, const char* name) {
    const char* value = std::getenv(name);
    if (value == nullptr || *value == '\0') return false;
    append(separator);
    append(std::string_view(value));
    return true;
  };
  if (append_variable("", guest_protocol::kCloneHostsVariable)) return;
  for (int index = 0;; ++index) {
    char name[48];
    std::snprintf(name, sizeof name, "SLURM_JOB_NODELIST_HET_GROUP_%d", index);
    if (append_variable(index == 0 ? "" : ",", name)) continue;
    if (index == 0) append_variable("", "SLURM_JOB_NODELIST");
    return;
  }
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace flockfork
