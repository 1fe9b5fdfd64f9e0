#pragma once

#include <absl/container/flat_hash_set.h>

#include "map/input/task_cutter.h"

namespace flockfork {

// The parts of a record, besides its name, by which a program tells it from another.
struct RecordKey {
  bool has_description = false;  // The header's second field, in which mates can differ.
  bool has_sequence = false;
};

// Returns the normalized `text` with a change in the parts of each record that `key` selects.
std::string AlterRecords(std::string text, RecordKey key);

// For a program that relates reads of one name to each other: finds a name that two tasks share.
// Beyond `max_name_count` names, it keeps the fraction with the lowest hashes.
class RepeatedNameCheck {
 public:
  explicit RepeatedNameCheck(RecordKey key, size_t max_name_count = 3'000'000)
      : key_(key), max_name_count_(max_name_count) {}

  // Fails if the first input of `task` has a name of an earlier task, with the same parts of `key`.
  absl::Status AddTask(const InputTask& task);

 private:
  RecordKey key_;
  size_t max_name_count_;
  uint64_t max_hash_ = UINT64_MAX;
  absl::flat_hash_set<uint64_t> hashes_;
};

}  // namespace flockfork
