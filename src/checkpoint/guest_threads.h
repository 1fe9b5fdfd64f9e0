#pragma once

#include <memory>
#include <vector>

#include "base/peer_identity.h"
#include "checkpoint/agent_protocol.h"
#include "checkpoint/confinement.h"
#include "checkpoint/stopped_thread.h"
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
  // Resumes every thread.
  ~GuestThreads();

  // Call these in order.
  absl::Status StopOtherThreads();
  // Stops the calling thread too, and adds the threads and pending signals to `descriptor`.
  absl::Status DescribeThreads(proto::Descriptor& descriptor);
  // The guest can then execute a set-user-ID program, so read its files and memory before this.
  absl::Status ResumeCaller();

  // Refuses Landlock rules that only some threads have. The snapshot process is a fork(2) of the
  // calling thread, and is checked separately.
  bool NeedsLandlockCheck() const { return !landlock_candidates_.empty(); }
  absl::Status CheckLandlock(pid_t snapshot_pid) const;

 private:
  GuestThreads(const PeerIdentity& guest, const agent_protocol::Hello& hello, Tracee caller,
               TimePoint deadline)
      : guest_(guest), hello_(hello), caller_(caller), deadline_(deadline) {}

  absl::Status StopNewThreads();
  void SelectLandlockCandidates(const proto::Descriptor& descriptor);
  absl::Status CheckThread(pid_t tid, absl::string_view status_text) const;
  absl::Status DescribeThread(const StoppedThread& thread, proto::Thread& description) const;

  PeerIdentity guest_;
  agent_protocol::Hello hello_;
  Tracee caller_;
  TimePoint deadline_;
  DaemonConfinement daemon_confinement_;
  std::vector<StoppedThread> stopped_threads_;
  std::vector<StoppedThread> landlock_candidates_;
};

}  // namespace flockfork
