#pragma once

#include <cstddef>

#include "guest/malloc_ptr.h"

namespace flockfork::guest {

// The handlers of pthread_atfork(3), for a clone with one thread and a new process ID.
class ForkHandlers {
 public:
  // In the parent, so that clones fetch none of the pages that the search reads. Returns false if
  // the C library's table is not recognized, or if memory is exhausted.
  bool CollectHandlers();

  // Runs the prepare handlers and then the child handlers, in the order of fork(2).
  void RunHandlers() const;

 private:
  struct Handler {
    void (*prepare)();
    void (*child)();
  };

  MallocPtr<Handler> handlers_;
  size_t handler_count_ = 0;
};

}  // namespace flockfork::guest
