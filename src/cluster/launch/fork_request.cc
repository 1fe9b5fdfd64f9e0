#include "cluster/launch/fork_request.h"

#include "base/status.h"
#include "cluster/guest_error.h"
#include "slurm/host_list.h"

namespace flockfork {
namespace {

constexpr uint32_t kDefaultMaxAttempts = 3;
// Far above any real value, and low enough that sums and unit conversions cannot overflow.
constexpr uint64_t kMaxQueueTimeoutMs = uint64_t{1} << 42;

}  // namespace

absl::Status CheckLimit(const char* name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (minimum <= value && value <= maximum) return absl::OkStatus();
  return MakeGuestError(EINVAL, absl::StrFormat("%s=%d is outside the range %d to %d", name, value,
                                                minimum, maximum));
}

absl::Status CompleteForkArguments(guest_protocol::ForkArguments& arguments) {
  if (arguments.min_clone_count == 0) arguments.min_clone_count = arguments.clone_count;
  if (arguments.max_attempts == 0) arguments.max_attempts = kDefaultMaxAttempts;
  if (arguments.timeout_ms == 0) arguments.timeout_ms = guest_protocol::kDefaultTimeoutMs;
  arguments.task_host_name[sizeof arguments.task_host_name - 1] = '\0';
  arguments.label[sizeof arguments.label - 1] = '\0';
  absl::Status status =
      CheckLimit("clone_count", arguments.clone_count, 1, guest_protocol::kMaxCloneCount);
  status.Update(CheckLimit("min_clone_count", arguments.min_clone_count, 1, arguments.clone_count));
  status.Update(
      CheckLimit("max_attempts", arguments.max_attempts, 1, guest_protocol::kMaxAttempts));
  status.Update(CheckLimit("flags", arguments.flags, 0, guest_protocol::kAllForkFlags));
  status.Update(CheckLimit("scratch_range_count", arguments.scratch_range_count, 0,
                           guest_protocol::kMaxHintCount));
  status.Update(CheckLimit("prefetch_range_count", arguments.prefetch_range_count, 0,
                           guest_protocol::kMaxHintCount));
  status.Update(CheckLimit("the size of clone_hosts", arguments.clone_hosts_bytes, 0,
                           guest_protocol::kMaxCloneHostsBytes));
  status.Update(CheckLimit("core_count", arguments.core_count, 0, guest_protocol::kMaxCoreCount));
  status.Update(
      CheckLimit("memory_bytes", arguments.memory_bytes, 0, guest_protocol::kMaxMemoryBytes));
  status.Update(CheckLimit("queue_timeout_ms", arguments.queue_timeout_ms, 0, kMaxQueueTimeoutMs));
  return status;
}

absl::StatusOr<std::vector<std::string>> ParseCloneHosts(const std::string& clone_hosts) {
  const absl::StatusOr<HostNameSet> names = ExpandCloneHosts(clone_hosts);
  if (names.ok()) return std::vector<std::string>(names->begin(), names->end());
  return MakeGuestError(
      EINVAL, absl::StrCat("the list of clone hosts is invalid: ", names.status().message()));
}

}  // namespace flockfork
