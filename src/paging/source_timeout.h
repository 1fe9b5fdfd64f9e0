#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>
#include <absl/synchronization/mutex.h>

#include <string>

#include "base/time.h"

namespace flockfork {

// Limits how long a fault or a file read waits for a page of one generation. Thread-safe.
class SourceTimeout {
 public:
  // The limit once no memory server is left. Siblings may still hold the page, and this time
  // suffices to detect the loss of the server and then ask each of 256 siblings twice.
  static constexpr Duration kAfterSourceLoss = 8s;

  explicit SourceTimeout(Duration timeout) : timeout_(timeout) {}

  // See Generation::SetSourceLossReason.
  void SetLossReason(const std::string& reason);

  // Returns Unavailable if `wait_duration` has reached the limit.
  absl::Status CheckWaitDuration(Duration wait_duration,
                                 absl::FunctionRef<std::string()> describe_pages) const;

 private:
  const Duration timeout_;
  mutable absl::Mutex mutex_;
  std::string loss_reason_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
