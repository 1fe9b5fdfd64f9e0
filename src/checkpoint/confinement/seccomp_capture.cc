#include "checkpoint/confinement/seccomp_capture.h"

#include <linux/seccomp.h>

#include <algorithm>

#include "checkpoint/refusal.h"
#include "process/limits.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

uint64_t ParseFilterCount(absl::string_view status_text) {
  return ParseNumber(FindField(status_text, "Seccomp_filters"));
}

uint64_t ReadFilterCount(pid_t pid) {
  return ParseFilterCount(ReadProcFile(pid, "status").value_or(""));
}

// A clone would lack the supervisor, and could answer the notifications with a listener of its own.
bool MayNotifySupervisor(const sock_filter& instruction) {
  return instruction.code == (BPF_RET | BPF_A) ||
         (instruction.code == (BPF_RET | BPF_K) &&
          (instruction.k & SECCOMP_RET_ACTION_FULL) == SECCOMP_RET_USER_NOTIF);
}

bool ForgesSuccess(const sock_filter& instruction) {
  return instruction.code == (BPF_RET | BPF_K) && instruction.k == SECCOMP_RET_ERRNO;
}

// Index 0 is the oldest filter.
absl::StatusOr<std::vector<sock_filter>> ReadFilter(const Tracee& thread, uint64_t index) {
  FF_ASSIGN_OR_RETURN(const int64_t instruction_count,
                      thread.CallPtrace(PTRACE_SECCOMP_GET_FILTER, index, nullptr));
  std::vector<sock_filter> instructions(instruction_count);
  FF_RETURN_IF_ERROR(
      thread.CallPtrace(PTRACE_SECCOMP_GET_FILTER, index, instructions.data()).status());
  if (std::ranges::any_of(instructions, MayNotifySupervisor)) {
    return MakeRefusal(
        "thread %d has a seccomp filter that can notify a supervisor, which its clone would lack; "
        "use filters that return constants other than SECCOMP_RET_USER_NOTIF",
        thread.GetTid());
  }
  return instructions;
}

}  // namespace

SeccompCapture::SeccompCapture(bool has_collapse_filter)
    : daemon_filter_count_(ReadFilterCount(getpid())),
      inherited_filter_count_(daemon_filter_count_) {
  if (has_collapse_filter) {
    ++inherited_filter_count_;
  } else if (daemon_filter_count_ > 0) {
    // The filters of an enclosing container are common to all its processes. Those of the daemon's
    // own service are not, and a guest with equally many has others.
    inherited_filter_count_ = std::min(daemon_filter_count_, ReadFilterCount(getppid()));
  }
}

absl::Status SeccompCapture::DescribeFilters(const Tracee& thread, absl::string_view status_text,
                                             proto::Thread& description) {
  const uint64_t filter_count = ParseFilterCount(status_text);
  if (filter_count > inherited_filter_count_ && daemon_filter_count_ > 0) {
    return MakeRefusal(
        "thread %d has a seccomp filter, which flockforkd cannot read while it has one itself; "
        "start flockforkd without a filter",
        thread.GetTid());
  }
  for (uint64_t index = inherited_filter_count_; index < filter_count; ++index) {
    FF_ASSIGN_OR_RETURN(const auto filter, ReadFilter(thread, index));
    FF_ASSIGN_OR_RETURN(const uint32_t filter_index, AddFilter(filter));
    description.add_seccomp_filter_indexes(filter_index);
  }
  return absl::OkStatus();
}

absl::StatusOr<uint32_t> SeccompCapture::AddFilter(const std::vector<sock_filter>& instructions) {
  const std::string filter(reinterpret_cast<const char*>(instructions.data()),
                           instructions.size() * sizeof(sock_filter));
  const absl::MutexLock lock(&mutex_);
  may_forge_success_ |= std::ranges::any_of(instructions, ForgesSuccess);
  const auto [entry, is_new] = indexes_by_filter_.try_emplace(filter, indexes_by_filter_.size());
  if (is_new) total_bytes_ += filter.size();
  if (total_bytes_ > kMaxSeccompBytes) {
    return MakeRefusal("the threads' seccomp filters exceed %d bytes", kMaxSeccompBytes);
  }
  return entry->second;
}

bool SeccompCapture::HasFilters() {
  const absl::MutexLock lock(&mutex_);
  return !indexes_by_filter_.empty();
}

bool SeccompCapture::MayForgeSuccess() {
  const absl::MutexLock lock(&mutex_);
  return may_forge_success_;
}

void SeccompCapture::CopyFilters(proto::Confinement& confinement) {
  const absl::MutexLock lock(&mutex_);
  std::vector<std::string> filters(indexes_by_filter_.size());
  for (const auto& [filter, index] : indexes_by_filter_) filters[index] = filter;
  confinement.mutable_seccomp_filters()->Assign(filters.begin(), filters.end());
}

}  // namespace flockfork
