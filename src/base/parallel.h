#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <functional>
#include <thread>
#include <vector>

#include "base/thread_start.h"

namespace flockfork {

// Calls `run` once for each index below `count`, on up to `thread_count` threads including this
// one.
inline void RunInParallel(size_t count, size_t thread_count,
                          const std::function<void(size_t)>& run) {
  std::atomic<size_t> next_index = 0;
  const auto run_remaining = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) run(index);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(count, thread_count)) {
    if (!TryStartThread([&] { threads.emplace_back(run_remaining); }).ok()) break;
  }
  run_remaining();
}

}  // namespace flockfork
