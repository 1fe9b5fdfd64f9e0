#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {

// A thread for calls that access the files of one user. A FUSE or NFS server can delay any such
// access for ever, and no signal ends the wait. So the thread can outlive this object, and each
// call must own all that it uses. Not thread-safe.
class BlockingWorker {
 public:
  // ResourceExhausted: user `uid` has too many abandoned workers that are still blocked.
  static absl::StatusOr<std::unique_ptr<BlockingWorker>> Start(uid_t uid);
  ~BlockingWorker();

  // Calls run in order, and are destroyed on the thread. After an error the rest are skipped.
  void PostCall(std::function<absl::Status()> call);

  // Waits for all posted calls and returns the first error, or DeadlineExceeded.
  absl::Status WaitForCalls(TimePoint deadline);

 private:
  struct State;

  BlockingWorker(uid_t uid, std::shared_ptr<State> state) : uid_(uid), state_(std::move(state)) {}

  uid_t uid_;
  std::shared_ptr<State> state_;
};

}  // namespace flockfork
