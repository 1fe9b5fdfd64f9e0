#include "cluster/member/receive_deadlock.h"

#include <absl/strings/strip.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <csignal>
#include <map>

#include "cluster/member/member_rules.h"
#include "proto/control.grpc.pb.h"
#include "rpc/status.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kProbeTimeout = 500ms;

bool IsPrivateAddress(pid_t tid, uint64_t address) {
  const auto mappings = ReadMappings(tid, "maps");
  return mappings.ok() && std::ranges::any_of(*mappings, [address](const ProcMapping& mapping) {
           return !mapping.is_shared && address - mapping.range.address < mapping.range.size_bytes;
         });
}

// Whether only another thread of its process can wake the thread.
bool IsInUntimedFutexWait(pid_t tid) {
  const std::string text = ReadProcFile(tid, "syscall").value_or("");
  const std::vector<absl::string_view> words = SplitWords(text);
  const auto get_argument = [&](size_t index) {
    return ParseNumber(absl::StripPrefix(GetWord(words, index + 1), "0x"), 16);
  };
  const int operation = static_cast<int>(get_argument(1));
  const int command = operation & FUTEX_CMD_MASK;
  // pthread_join omits FUTEX_PRIVATE_FLAG.
  return ParseNumber(GetWord(words, 0)) == SYS_futex && get_argument(3) == 0 &&
         (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) &&
         ((operation & FUTEX_PRIVATE_FLAG) != 0 || IsPrivateAddress(tid, get_argument(0)));
}

constexpr uint64_t GetSignalBit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// Returns the handled signals by which a child may notify the process. Runtimes install
// handlers for the others, and glibc for 32 and 33, without the program's request.
uint64_t ReadNotificationSignals(pid_t pid) {
  const std::string status = ReadProcFile(pid, "status").value_or("");
  uint64_t signals = ParseNumber(FindField(status, "SigCgt"), 16);
  for (const int number : {SIGINT, SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, 32, 33}) {
    signals &= ~GetSignalBit(number);
  }
  return signals;
}

// Returns ProbeReceiverReply.activity_count, or 0 after an error.
uint64_t ProbeReceiver(ChannelPool& channels, const ForkState& state, uint32_t clone_id,
                       uint64_t deadlocked_activity_count = 0) {
  const proto::MemberRecord& clone = state.members[clone_id];
  if (!clone.has_host()) return 0;
  proto::ProbeReceiverRequest request;
  request.set_fork_id(state.record.fork_id());
  request.mutable_member()->set_member_id(clone_id);
  request.mutable_member()->set_attempt(clone.attempt());
  request.set_deadlocked_activity_count(deadlocked_activity_count);
  grpc::ClientContext call;
  SetDeadline(call, Clock::now() + kProbeTimeout);
  proto::ProbeReceiverReply reply;
  proto::Control::Stub(channels.GetChannel(clone.host())).ProbeReceiver(&call, request, &reply);
  return reply.activity_count();
}

}  // namespace

std::optional<uint64_t> CountIdleThreadSwitches(pid_t clone_pid, size_t receiver_count) {
  const auto tids = ListProcDirectory(clone_pid, "task");
  const uint64_t signals = ReadNotificationSignals(clone_pid);
  if (!tids.ok() || (signals & GetSignalBit(SIGALRM)) != 0 ||
      !ReadProcFile(clone_pid, "timers").value_or("").empty()) {
    return std::nullopt;
  }
  uint64_t switch_count = 0;
  size_t active_count = 0;
  for (const pid_t tid : *tids) {
    if (signals != 0 &&
        !ReadProcFile(clone_pid, absl::StrCat("task/", tid, "/children")).value_or("").empty()) {
      return std::nullopt;
    }
    if (tid == clone_pid &&
        FindField(ReadProcFile(tid, "status").value_or(""), "State").find('Z') == 0) {
      continue;  // The main thread has exited.
    }
    if (IsInUntimedFutexWait(tid)) {
      const std::string status = ReadProcFile(tid, "status").value_or("");
      switch_count += ParseNumber(FindField(status, "voluntary_ctxt_switches"));
    } else if (++active_count > receiver_count) {
      return std::nullopt;
    }
  }
  return switch_count;
}

bool HasSeveralActiveThreads(pid_t pid) {
  const auto tids = ListProcDirectory(pid, "task");
  if (!tids.ok()) return true;
  size_t active_count = 0;
  return std::ranges::any_of(
      *tids, [&](pid_t tid) { return !IsInUntimedFutexWait(tid) && ++active_count > 1; });
}

// A send returns only once its message is in the mailbox, so none is in transit while all clones
// wait. The two rounds show that they did at one instant.
void BreakReceiveDeadlock(ChannelPool& channels, const ForkState& state, uint32_t caller_id) {
  std::map<uint32_t, uint64_t> activity_counts;  // By member ID.
  for (uint32_t member_id = 0; member_id < state.members.size(); ++member_id) {
    if (!HasEnded(state.members[member_id])) activity_counts[member_id] = 0;
  }
  if (caller_id == kParentId || activity_counts.empty() ||
      activity_counts.begin()->first != caller_id) {
    return;
  }
  for (auto& [clone_id, activity_count] : activity_counts) {
    activity_count = ProbeReceiver(channels, state, clone_id);
    if (activity_count == 0) return;
  }
  for (const auto& [clone_id, activity_count] : activity_counts) {
    if (ProbeReceiver(channels, state, clone_id) != activity_count) return;
  }
  for (const auto& [clone_id, activity_count] : activity_counts) {
    ProbeReceiver(channels, state, clone_id, activity_count);
  }
}

}  // namespace flockfork
