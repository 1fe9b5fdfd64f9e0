#pragma once

#include <cstddef>

#include "guest/malloc_ptr.h"

namespace flockfork::guest {

// The handlers of pthread_atfork(3), by which random generators detect a fork. See
// journal/fork-detection.md.
class ForkHandlers {
 public:
  // In the parent, so that clones fetch none of the pages that the search reads. Returns 0 or
  // -ENOMEM.
  int CollectHandlers();

  // Returns -ENOTSUP if RunInClone would skip a handler that may reseed a generator, or else 0.
  int RefuseSkippedGenerators() const;

  // Runs the prepare handlers and then the child handlers, in the order of fork(2). Reports the
  // registrations that it skips on standard error.
  void RunInClone() const;

 private:
  struct Handler {
    void (*prepare)();
    void (*child)();
    // The path of the program or library, if the handlers are unsafe beside other threads.
    const char* threaded_module_path;
  };

  MallocPtr<Handler> handlers_;
  size_t handler_count_ = 0;
};

}  // namespace flockfork::guest
