#include "paging/source_timeout.h"

#include <absl/strings/str_format.h>

#include <algorithm>

namespace flockfork {

void SourceTimeout::SetLossReason(const std::string& reason) {
  const absl::MutexLock lock(&mutex_);
  loss_reason_ = reason;
}

absl::Status SourceTimeout::CheckWaitDuration(
    Duration wait_duration, absl::FunctionRef<std::string()> describe_pages) const {
  const absl::MutexLock lock(&mutex_);
  const bool is_lost = !loss_reason_.empty();
  const Duration timeout = is_lost ? std::min(timeout_, kAfterSourceLoss) : timeout_;
  if (wait_duration < timeout) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("page source lost: %s did not arrive within %d ms%s%s", describe_pages(),
                      ToMicroseconds(timeout) / 1000, is_lost ? "; " : "", loss_reason_));
}

}  // namespace flockfork
