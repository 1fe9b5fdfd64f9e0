#include "guest/model/clone_model.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "guest/fork_arguments.h"

namespace flockfork::guest {
namespace {

// Such a mutex records the ID of its owner, which the kernel compares with the thread's at its
// exit.
bool HoldsRobustMutex() {
  robust_list_head* head = nullptr;
  size_t head_bytes = 0;
  return syscall(SYS_get_robust_list, 0, &head, &head_bytes) == 0 && head != nullptr &&
         head->list.next != &head->list;
}

}  // namespace

bool CloneModel::PrepareNewProcessId(uint32_t flags) {
  if ((flags & FF_FORK_CALLING_THREAD) != 0) {
    fork_handlers_.RemoveHandlersWithoutChild();
    return true;
  }
  if (HoldsRobustMutex()) return false;
  blas_pools_.CollectPools();
  const OtherThreads other_threads = ClassifyOtherThreads(blas_pools_);
  if (other_threads == OtherThreads::kAny) return false;
  restarts_blas_workers_ =
      other_threads == OtherThreads::kBlasWorkers && fork_handlers_.StopWorkersFirst(blas_pools_);
  lock_owners_.PrepareTransfer();
  transfers_locks_ = true;
  return true;
}

int CloneModel::ChooseModel(uint32_t flags, bool has_clone_hook) {
  const bool has_handler_list = fork_handlers_.CollectHandlers();
  const bool keeps_process_id = (flags & FF_FORK_KEEP_PROCESS_ID) != 0;
  has_new_process_id_ = has_handler_list && !keeps_process_id && PrepareNewProcessId(flags);
  if (has_new_process_id_) return 0;
  reports_skipped_handlers_ = !keeps_process_id && !has_clone_hook;
  fork_handlers_.SelectFlagHandlers();
  int error = random_generators_.CollectGenerators(has_clone_hook);
  const bool is_unmodified = (flags & kMayReplaceProcessId) != 0;
  if (error == 0 && !has_clone_hook) error = fork_handlers_.RefuseSeedingHandlers(is_unmodified);
  has_new_process_id_ =
      error == -ENOTSUP && is_unmodified && has_handler_list && PrepareNewProcessId(flags);
  if (!has_new_process_id_) return error;
  fork_handlers_.RemoveHandlersWithoutSeed(blas_pools_);
  return 0;
}

void CloneModel::PrepareCaptureChild() {
  if (has_new_process_id_) fork_handlers_.StopRestartedThreads();
}

void CloneModel::TransferLocks() const {
  if (transfers_locks_) lock_owners_.TransferLocks();
}

void CloneModel::NotifyLibraries() const {
  if (has_new_process_id_) {
    fork_handlers_.RunHandlers();
    if (restarts_blas_workers_) blas_pools_.RestartWorkers();
  } else {
    fork_handlers_.RunFlagHandlers();
    random_generators_.ReseedGenerators();
    if (reports_skipped_handlers_) fork_handlers_.ReportSkippedHandlers();
  }
}

}  // namespace flockfork::guest
