// Messages between the members of one fork, sent directly from daemon to daemon.
#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <set>
#include <string>

#include "base/condition_variable.h"
#include "cluster/cluster_context.h"
#include "cluster/fork_view.h"
#include "cluster/member/mailbox.h"
#include "proto/control.pb.h"
#include "store/fork_store.h"

namespace flockfork {

struct MemberIdentity {
  std::string fork_id;
  uint32_t member_id = 0;
  uint32_t attempt = 0;
  uint32_t clone_count = 0;  // An elastic fork can have more by now.
  bool is_elastic = false;
  // The parent, as a restarted daemon finds it: its messages and barrier position are lost.
  bool is_recovered = false;
};

// Both directions for one member attempt. Errors are guest errors. Thread-safe.
class Messenger {
 public:
  using PayloadReader = std::function<absl::StatusOr<std::string>()>;

  struct Receiver {
    pid_t pid = 0;
    // A running clone's message waits until the store has confirmed that its attempt is current.
    bool is_fenced = true;
    bool waits_without_limit = false;  // Possibly in several calls.
  };

  Messenger(const ClusterContext& context, MemberIdentity identity, std::shared_ptr<ForkView> view);

  // Returns -EINVAL unless the fork has `member_id`. Every later committed state of the view then
  // has it too.
  absl::Status CheckMemberId(uint32_t member_id);

  // Returns once the message is in the mailbox of the destination's current attempt. Waits while
  // that mailbox is full or the destination is being restarted. Returns -EHOSTDOWN once the
  // destination has failed or exited.
  //
  // `read_payload` returns the `size_bytes` of the message. It is called at most once, and for a
  // large message only when the mailbox has space, so a blocked sender holds no memory here.
  absl::Status SendMessage(uint32_t destination_id, uint64_t size_bytes,
                           const PayloadReader& read_payload, const WaitLimit& limit);

  // Passes the oldest message to `deliver`. The message stays queued if that fails.
  absl::Status ReceiveMessage(const WaitLimit& limit, const Receiver& receiver,
                              const std::function<absl::Status(const Message&)>& deliver);

  // Serves Control.DeliverMessage.
  absl::Status AcceptMessage(const proto::DeliverMessageRequest& request);
  // Serves Control.ProbeReceiver, and returns the activity_count.
  uint64_t AnswerProbe(uint64_t deadlocked_activity_count);

 private:
  struct Destination {
    absl::Mutex mutex;  // Held for a whole send, which keeps messages in order.
    uint64_t last_sequence_number ABSL_GUARDED_BY(mutex) = 0;
  };

  // Memory for a large message on its way here, from the probe until its arrival.
  struct TransferGrant {
    BufferAccount::Charge charge;
    TimePoint expiry_time;
  };

  absl::StatusOr<proto::MemberRecord> WaitForRecipient(uint32_t destination_id,
                                                       const WaitLimit& limit);
  absl::Status CallDestination(const proto::HostReference& host,
                               const proto::DeliverMessageRequest& request);

  absl::Status WaitForMessage(const WaitLimit& limit, const Receiver& receiver)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_);
  void StartDeadlockCheckIfDue() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_);
  bool TryGrantTransfer(uint32_t source_id, uint64_t size_bytes)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_);
  void DropSupersededMessages() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_);
  bool IsSourceConfirmed(const MessageHeader& message) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_);
  absl::Status ConfirmSource(uint32_t source_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_);

  ChannelPool& channels_;
  ForkStore& forks_;
  const MemberIdentity identity_;
  const std::shared_ptr<ForkView> view_;
  absl::Mutex destinations_mutex_;
  std::map<uint32_t, Destination> destinations_ ABSL_GUARDED_BY(destinations_mutex_);
  BufferAccount outbound_account_;
  BufferAccount inbound_account_;

  absl::Mutex mailbox_mutex_;
  ConditionVariable mailbox_changed_;
  Mailbox mailbox_ ABSL_GUARDED_BY(mailbox_mutex_);
  std::map<uint32_t, TransferGrant> transfer_grants_
      ABSL_GUARDED_BY(mailbox_mutex_);  // By source ID.
  // By member ID: when the last successful read of its record began.
  std::map<uint32_t, TimePoint> confirmation_times_ ABSL_GUARDED_BY(mailbox_mutex_);
  bool is_delivering_ ABSL_GUARDED_BY(mailbox_mutex_) =
      false;  // One delivery at a time keeps the order if one fails.

  // Of the calls that wait without a limit.
  pid_t receiver_pid_ ABSL_GUARDED_BY(mailbox_mutex_) = 0;
  std::set<const WaitLimit*> receiver_limits_ ABSL_GUARDED_BY(mailbox_mutex_);
  // By member ID. A message can reveal an attempt that the view lacks.
  absl::flat_hash_map<uint32_t, uint32_t> newest_source_attempts_ ABSL_GUARDED_BY(mailbox_mutex_);
  // Grows with each message and each wait that has failed.
  uint64_t activity_count_ ABSL_GUARDED_BY(mailbox_mutex_) = 1;
  uint64_t deadlocked_activity_count_ ABSL_GUARDED_BY(mailbox_mutex_) = 0;
  TimePoint next_deadlock_check_time_ ABSL_GUARDED_BY(mailbox_mutex_);
};

}  // namespace flockfork
