#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "base/peer_identity.h"
#include "checkpoint/agent/agent_protocol.h"
#include "checkpoint/confinement/seccomp_capture.h"
#include "checkpoint/threads/thread_query.h"
#include "checkpoint/threads/tracer_threads.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

inline constexpr char kParentPauseThreadName[] = "ff-parent-pause";

// Stops, describes and resumes the threads of a guest. The calling thread is the one that runs the
// agent. Use it on a thread that exits afterwards, which detaches threads that never stopped.
class GuestThreads {
 public:
  // Attaches to the calling thread without stopping it. From then on an exec fails the capture.
  static absl::StatusOr<std::unique_ptr<GuestThreads>> Attach(const PeerIdentity& guest,
                                                              const agent_protocol::Hello& hello,
                                                              bool has_collapse_filter,
                                                              TimePoint deadline);
  ~GuestThreads() { ResumeThreads(); }

  pid_t GetCallerTid() const { return caller_.GetTid(); }

  // For ParentPause, instead of the functions below. The second waits until the calling thread
  // enters fork(2), stops all other threads, and detaches the calling thread.
  absl::Status TraceCallerSyscalls();
  absl::Status StopOtherThreadsAtFork(absl::FunctionRef<bool()> is_cancelled);

  // Call these in order.

  // Attaches without stopping, which shortens the pause. A signal stops its thread from then on.
  absl::Status AttachOtherThreads();
  absl::Status StopOtherThreads();
  // Reads all that needs the guest's memory, and stops and describes the calling thread. While the
  // other threads answer, `use_agent` runs before the calling thread is stopped, and
  // `on_caller_stopped` after that.
  absl::Status QueryThreads(absl::FunctionRef<absl::Status()> use_agent,
                            absl::FunctionRef<void()> on_caller_stopped);
  std::vector<siginfo_t> ListPendingSignals() const;
  std::vector<uint64_t> ListRobustListAddresses() const;
  // The guest can then execute a set-user-ID program, so read its files and memory before this.
  absl::Status ResumeCaller();
  // May overlap the guest's fork(2).
  absl::Status DescribeOtherThreads();
  // These must follow the fork(2), because they write to the threads' stacks.
  absl::Status VerifyOtherSecurebits();
  absl::Status VerifyOtherLandlockResults();
  // Resumes every thread that is still stopped.
  void ResumeThreads();
  // Adds the threads and the pending signals to `descriptor`.
  absl::Status MoveDescriptions(proto::Descriptor& descriptor);

 private:
  // The threads of one tracer. The calling thread is the last of shard 0.
  struct Shard {
    std::vector<Tracee> running_threads;
    std::vector<pid_t> uninterruptible_tids;  // These stop before they return to user mode.
    std::vector<StoppedThread> threads;
    std::vector<proto::Thread> descriptions;
    std::vector<int64_t> landlock_results;
  };
  using Visitor = std::function<absl::Status(const StoppedThread&, proto::Thread&)>;

  GuestThreads(const PeerIdentity& guest, const agent_protocol::Hello& hello, Tracee caller,
               bool has_collapse_filter, TimePoint deadline, size_t tracer_count)
      : guest_(guest),
        hello_(hello),
        caller_(caller),
        deadline_(deadline),
        seccomp_(has_collapse_filter),
        shards_(tracer_count),
        tracers_(tracer_count) {}

  size_t CountStoppedThreads() const;
  absl::Status StopShard(Shard& shard) const;
  absl::Status StopBlockedTransfers();
  absl::Status StopCaller();
  absl::Status QueryShard(Shard& shard) const;
  absl::Status DescribeCaller();
  absl::Status VisitStoppedThreads(const Visitor& visit);
  absl::StatusOr<ThreadQuery> StartQuery(const StoppedThread& thread,
                                         proto::Thread& description) const;
  absl::Status VerifySecurebits(const StoppedThread& thread,
                                const proto::Thread& description) const;
  bool MayHideLandlockDomain(const Shard& shard, size_t index);
  bool IsCaller(const StoppedThread& thread) const {
    return thread.GetTracee().GetTid() == caller_.GetTid();
  }

  PeerIdentity guest_;
  agent_protocol::Hello hello_;
  Tracee caller_;
  TimePoint deadline_;
  bool skips_uninterruptible_threads_ = false;  // Set if no thread is described.
  SeccompCapture seccomp_;
  google::protobuf::RepeatedPtrField<std::string> shared_pending_signals_;
  std::vector<Shard> shards_;
  TracerGroup tracers_;
};

}  // namespace flockfork
