// The calls that the parent and the clones both make. Each is recorded with its outcome.
#pragma once

#include <flockfork.h>

#include <cstdint>
#include <vector>

#include "recorder.h"
#include "scenario.h"

namespace flockfork::promises {

class Member {
 public:
  // `member_id` is what ff_fork returned. Records the "member_start" event, with `start_fields`.
  Member(ff_cluster* cluster, uint32_t member_id, const ForkPlan& plan,
         const Recorder& fork_recorder, Json start_fields);

  ff_cluster* GetCluster() const { return cluster_; }
  uint32_t GetId() const { return id_; }
  const Recorder& GetRecorder() const { return recorder_; }

  // Returns the length of the clone list, which grows in an elastic fork.
  uint32_t ObserveCloneList() const;
  // Returns 0 while the list is empty.
  uint32_t DrawCloneId() const;
  void ObserveMember(uint32_t member_id) const;
  void ReadResult(uint32_t clone_id) const;

  // Sends, passes the barriers, and receives. The parent exchanges messages with every clone, and
  // each clone also sends to its successor in a ring.
  void ExchangeMessages() const;

 private:
  void SendMessage(uint32_t destination_id, uint32_t sequence_number) const;
  bool ReceiveMessage(std::vector<uint8_t>& buffer) const;
  bool WaitAtBarrier(uint32_t barrier_number) const;

  ff_cluster* cluster_;
  uint32_t id_;
  uint32_t clone_count_;  // When ff_fork returned.
  const ForkPlan& plan_;
  Recorder recorder_;
};

}  // namespace flockfork::promises
