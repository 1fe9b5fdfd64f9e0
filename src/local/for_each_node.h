#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

#include "base/machine.h"
#include "base/status.h"
#include "local/pool_layout.h"

namespace flockfork {

// Calls `function` for each of `nodes`, on one thread per core, and returns the first error.
inline absl::Status ForEachNode(const std::vector<Node>& nodes,
                                const std::function<absl::Status(const Node&)>& function) {
  std::atomic<size_t> next_index = 0;
  const auto process_nodes = [&] {
    for (size_t index = next_index++; index < nodes.size(); index = next_index++) {
      FF_RETURN_IF_ERROR(AddContext(function(nodes[index]), nodes[index].name));
    }
    return absl::OkStatus();
  };
  std::vector<std::future<absl::Status>> workers(
      std::min<size_t>(nodes.size(), GetUsableCoreCount()));
  for (auto& worker : workers) worker = std::async(std::launch::async, process_nodes);
  absl::Status status;
  for (auto& worker : workers) status.Update(worker.get());
  return status;
}

}  // namespace flockfork
