#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <span>
#include <vector>

#include "base/peer_identity.h"
#include "checkpoint/agent_protocol.h"
#include "checkpoint/confinement.h"
#include "checkpoint/stopped_thread.h"
#include "checkpoint/tracer_threads.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Stops, describes and resumes the threads of a guest. The calling thread is the one that runs the
// agent. Use it on a thread that exits afterwards, which detaches threads that never stopped.
class GuestThreads {
 public:
  // Attaches to the calling thread without stopping it. From then on an exec fails the capture.
  static absl::StatusOr<std::unique_ptr<GuestThreads>> Attach(const PeerIdentity& guest,
                                                              const agent_protocol::Hello& hello,
                                                              TimePoint deadline);
  ~GuestThreads() { ResumeThreads(); }

  // Call these in order.
  absl::Status StopOtherThreads();
  // Stops the calling thread too, and adds the threads and pending signals to `descriptor`.
  absl::Status DescribeThreads(proto::Descriptor& descriptor);
  // The guest can then execute a set-user-ID program, so read its files and memory before this.
  absl::Status ResumeCaller();

  // Resumes every thread that is still stopped.
  void ResumeThreads();

 private:
  // The threads of one tracer. The calling thread is the last of shard 0.
  struct Shard {
    std::vector<StoppedThread> threads;
    std::vector<proto::Thread> descriptions;
  };

  GuestThreads(const PeerIdentity& guest, const agent_protocol::Hello& hello, Tracee caller,
               TimePoint deadline, size_t tracer_count)
      : guest_(guest),
        hello_(hello),
        caller_(caller),
        deadline_(deadline),
        shards_(tracer_count),
        tracers_(tracer_count) {}

  absl::Status StopNewThreads(const absl::flat_hash_set<pid_t>& known_tids);
  absl::Status StopThreads(std::span<const pid_t> tids, Shard& shard) const;
  absl::Status CheckThread(pid_t tid, absl::string_view status_text) const;
  absl::Status DescribeThread(const StoppedThread& thread, proto::Thread& description) const;
  absl::Status DescribeShard(Shard& shard) const;
  absl::Status QueryShard(Shard& shard) const;
  absl::Status VerifySecurebits(Shard& shard, const std::string& caller_credentials) const;
  bool IsCaller(const StoppedThread& thread) const {
    return thread.GetTracee().GetTid() == caller_.GetTid();
  }

  PeerIdentity guest_;
  agent_protocol::Hello hello_;
  Tracee caller_;
  TimePoint deadline_;
  DaemonConfinement daemon_confinement_;
  std::vector<Shard> shards_;
  TracerGroup tracers_;
};

}  // namespace flockfork
