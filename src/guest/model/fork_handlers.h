#pragma once

#include <cstddef>
#include <span>

#include "guest/malloc_ptr.h"
#include "guest/model/other_threads.h"

namespace flockfork::guest {

// The handlers of pthread_atfork(3).
class ForkHandlers {
 public:
  // In the parent, so that clones fetch none of the pages that the search reads. Returns false if
  // the C library's table is not recognized, or if memory is exhausted.
  bool CollectHandlers();

  // For the clones of a fork(2) child, which still holds any lock that such a handler has taken.
  void RemoveHandlersWithoutChild();

  // For a program that expects no fork, and can hold the lock that a prepare handler takes. Keeps
  // the registrations of `pools`, the selected ones, and those whose child handler calls a random
  // function.
  void RemoveHandlersWithoutSeed(const BlasPools& pools);

  // In a fork(2) child, after RemoveHandlersWithoutChild. If a child handler has started threads,
  // ends them by its prepare handler, which the clones then skip.
  void StopRestartedThreads();

  // Makes the handlers of `pools` end their workers before any other handler runs. Returns false,
  // and removes them, if there is no other.
  bool StopWorkersFirst(const BlasPools& pools);

  // In a clone with a new process ID. Runs the prepare handlers and then the child handlers, in the
  // order of fork(2).
  void RunHandlers() const;

  // For clones that run no handler. Returns -ENOTSUP if the code of one obtains a seed. With
  // `needs_random_call`, a read of the process ID or of a clock does not count.
  int RefuseSeedingHandlers(bool needs_random_call) const;
  // For such clones too. Selects the handlers that only mark a generator for a later seed.
  void SelectFlagHandlers();
  // In such a clone. Runs the selected handlers.
  void RunFlagHandlers() const;
  // In such a clone. Names the modules of the other child handlers on standard error.
  void ReportSkippedHandlers() const;

 private:
  struct Handler {
    void (*prepare)();
    void (*parent)();
    void (*child)();
    void* module_handle;
    bool runs_parent_in_clone;
    bool is_seeding;
    bool only_sets_flag;
  };

  std::span<Handler> GetHandlers() const { return {handlers_.get(), handler_count_}; }

  MallocPtr<Handler> handlers_;
  size_t handler_count_ = 0;
};

}  // namespace flockfork::guest
