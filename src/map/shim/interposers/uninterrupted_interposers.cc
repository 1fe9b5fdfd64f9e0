// The further libc functions that runtime/call_restart.h concerns. Some cannot be repeated, and
// none waits for another process, so a task blocks its signals during them.
#include <pthread.h>

#include <csignal>
#include <cstdint>

#include "base/next_definition.h"
#include "map/shim/runtime/clone_marker.h"
#include "map/shim/runtime/symbol_export.h"

namespace flockfork {

namespace {

template <typename... Arguments>
Word CallWithBlockedSignals(GenericFunction* function, Arguments... arguments) {
  if (!FindClonePid().has_value()) return function(arguments...);
  sigset_t signals;
  sigset_t saved_mask;
  sigfillset(&signals);
  for (const int fault_signal : {SIGBUS, SIGSEGV, SIGSYS}) sigdelset(&signals, fault_signal);
  pthread_sigmask(SIG_BLOCK, &signals, &saved_mask);
  const Word result = function(arguments...);
  pthread_sigmask(SIG_SETMASK, &saved_mask, nullptr);
  return result;
}

}  // namespace

#define FF_INTERPOSE_UNINTERRUPTED(name)                                                         \
  namespace name##_interposer {                                                                  \
    GenericFunction ForwardCall FF_EXPORT_AS(#name);                                             \
    Word ForwardCall(Word first, Word second, Word third, Word fourth, Word fifth) {             \
      return CallWithBlockedSignals(GetNextDefinition<ForwardCall>(#name), first, second, third, \
                                    fourth, fifth);                                              \
    }                                                                                            \
  }

FF_INTERPOSE_UNINTERRUPTED(link)
FF_INTERPOSE_UNINTERRUPTED(linkat)
FF_INTERPOSE_UNINTERRUPTED(mkdtemp)
FF_INTERPOSE_UNINTERRUPTED(mkostemp)
FF_INTERPOSE_UNINTERRUPTED(mkostemp64)
FF_INTERPOSE_UNINTERRUPTED(mkostemps)
FF_INTERPOSE_UNINTERRUPTED(mkostemps64)
FF_INTERPOSE_UNINTERRUPTED(mkstemp)
FF_INTERPOSE_UNINTERRUPTED(mkstemp64)
FF_INTERPOSE_UNINTERRUPTED(mkstemps)
FF_INTERPOSE_UNINTERRUPTED(mkstemps64)
FF_INTERPOSE_UNINTERRUPTED(sem_open)
FF_INTERPOSE_UNINTERRUPTED(sem_unlink)
FF_INTERPOSE_UNINTERRUPTED(shm_open)
FF_INTERPOSE_UNINTERRUPTED(shm_unlink)
FF_INTERPOSE_UNINTERRUPTED(symlink)
FF_INTERPOSE_UNINTERRUPTED(symlinkat)
FF_INTERPOSE_UNINTERRUPTED(tmpfile)
FF_INTERPOSE_UNINTERRUPTED(tmpfile64)
FF_INTERPOSE_UNINTERRUPTED(truncate)
FF_INTERPOSE_UNINTERRUPTED(truncate64)

}  // namespace flockfork
