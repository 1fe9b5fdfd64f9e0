#pragma once

#include <cstdint>

#include "guest/model/fork_handlers.h"
#include "guest/model/lock_owners.h"
#include "guest/model/other_threads.h"
#include "guest/model/random_generators.h"

namespace flockfork::guest {

// Libraries support two kinds of process copy, and each clone is one of them:
//
//   - A fork(2) child has a new process ID, and runs all fork handlers while it has one thread.
//   - A resumed process has all threads and the same ID, and has its random generators reseeded. It
//     runs no fork handler but those that set a generator's flag.
//
// See journal/fork-detection.md.
class CloneModel {
 public:
  // In the parent. `flags` are FF_FORK_* bits. Returns 0 or a negative errno value.
  int ChooseModel(uint32_t flags, bool has_clone_hook);

  bool HasNewProcessId() const { return has_new_process_id_; }

  // In the fork(2) child of FF_FORK_CALLING_THREAD, before its capture.
  void PrepareCaptureChild();

  // In a clone, before it calls the C library or lets a signal handler run.
  void TransferLocks() const;
  // In a clone, before its clone hooks.
  void NotifyLibraries() const;

 private:
  // Returns false if the clones must keep the process ID.
  bool PrepareNewProcessId(uint32_t flags);

  bool has_new_process_id_ = false;
  bool transfers_locks_ = false;
  bool restarts_blas_workers_ = false;
  bool reports_skipped_handlers_ = false;
  BlasPools blas_pools_;
  ForkHandlers fork_handlers_;
  LockOwners lock_owners_;
  RandomGenerators random_generators_;
};

}  // namespace flockfork::guest
