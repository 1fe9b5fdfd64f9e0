#pragma once

#include <cstdint>

#include "guest/fork_handlers.h"
#include "guest/random_generators.h"

namespace flockfork::guest {

// Libraries support two kinds of process copy, and each clone is one of them:
//
//   - A fork(2) child has one thread and a new process ID, and runs all fork handlers.
//   - A resumed process has all threads and the same ID, runs no fork handler, and has its random
//     generators reseeded.
//
// See journal/fork-detection.md.
class CloneModel {
 public:
  // In the parent. `flags` are FF_FORK_* bits. Returns 0 or a negative errno value.
  int ChooseModel(uint32_t flags, bool has_clone_hook);

  bool HasNewProcessId() const { return has_new_process_id_; }

  // In a clone, before its clone hooks.
  void NotifyLibraries() const;

 private:
  bool has_new_process_id_ = false;
  ForkHandlers fork_handlers_;
  RandomGenerators random_generators_;
};

}  // namespace flockfork::guest
