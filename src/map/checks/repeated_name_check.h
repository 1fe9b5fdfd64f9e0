#pragma once

#include <absl/container/flat_hash_set.h>

#include "genomics/reads/task_cutter.h"

namespace flockfork {

// For a program that relates reads of one name to each other: finds a name that two tasks share.
// Beyond `max_name_count` names, it keeps the fraction with the lowest hashes.
class RepeatedNameCheck {
 public:
  explicit RepeatedNameCheck(size_t max_name_count = 3'000'000) : max_name_count_(max_name_count) {}

  // Fails if the first input of `task` has a name of an earlier task.
  absl::Status AddTask(const TaskCutter& cutter, const InputTask& task);

 private:
  size_t max_name_count_;
  uint64_t max_hash_ = UINT64_MAX;
  absl::flat_hash_set<uint64_t> hashes_;
};

}  // namespace flockfork
