#include "cluster/member/messenger.h"

#include <thread>

#include "base/status.h"
#include "base/thread_start.h"
#include "cluster/guest_error.h"
#include "cluster/member/member_rules.h"
#include "cluster/member/receive_deadlock.h"
#include "proto/control.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr Duration kSpaceProbeDuration = 1s;
constexpr Duration kMaxRetryDelay = 100ms;
// Independent of the caller's timeout, so that a timeout of 0 still returns a queued message.
constexpr Duration kConfirmationTimeout = 1s;
// Includes the time after which a host without a coordinator watches the store itself.
constexpr Duration kViewTimeout = 5s;
// A larger message is sent only after a probe has reserved memory for it on the recipient's host.
constexpr uint64_t kMaxEagerBytes = 64 << 10;
// A lost sender's grant delays the other senders for at most this long.
constexpr Duration kGrantLifetime = 5s;
// In transit, a message exists in its request, and in gRPC before and after encryption.
constexpr uint64_t kTransferCopyCount = 3;
constexpr Duration kDeadlockCheckInterval = 1s;
constexpr char kNoSenderMessage[] = "every other member has ended";
constexpr Duration kHeapSpaceTimeout = 10s;

// Sender and recipient can have the same daemon.
bool HasHeapSpace(uint64_t size_bytes) { return CanGrowHeap(2 * kTransferCopyCount * size_bytes); }

absl::Status WaitForHeapSpace(uint64_t size_bytes) {
  for (const TimePoint deadline = Clock::now() + kHeapSpaceTimeout; !HasHeapSpace(size_bytes);) {
    if (Clock::now() >= deadline) {
      return MakeGuestError(ENOMEM, absl::StrFormat("flockforkd has no memory for a message of %d "
                                                    "bytes; raise its RLIMIT_AS and RLIMIT_DATA",
                                                    size_bytes));
    }
    std::this_thread::sleep_for(kMaxRetryDelay);
  }
  return absl::OkStatus();
}

}  // namespace

Messenger::Messenger(const ClusterContext& context, MemberIdentity identity,
                     std::shared_ptr<ForkView> view)
    : channels_(context.channels),
      forks_(context.forks),
      identity_(std::move(identity)),
      view_(std::move(view)),
      outbound_account_(context.admission),
      inbound_account_(context.admission),
      mailbox_(context.admission, context.data_directory) {}

absl::Status Messenger::CheckMemberId(uint32_t member_id) {
  uint32_t clone_count = identity_.clone_count;
  if (member_id > clone_count && identity_.is_elastic) {
    if (member_id < view_->GetState()->members.size()) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const ForkState state,
                        forks_.ReadMember(identity_.fork_id, kParentId, GetStoreDeadline()));
    clone_count = state.record.clone_hosts_size();
    if (member_id <= clone_count) {
      // The coordinator sends each new record to every clone's host at once.
      const auto has_member = [&](const ForkState& known) {
        return member_id < known.members.size();
      };
      return view_->WaitForState(has_member, {.deadline = Clock::now() + kViewTimeout}).status();
    }
  }
  if (member_id <= clone_count) return absl::OkStatus();
  return MakeGuestError(
      EINVAL, absl::StrFormat("member ID %d is out of range; the fork has 0 to %d", member_id,
                              clone_count));
}

absl::Status Messenger::SendMessage(uint32_t destination_id, uint64_t size_bytes,
                                    const PayloadReader& read_payload, const WaitLimit& limit) {
  FF_RETURN_IF_ERROR(CheckMemberId(destination_id));
  absl::ReleasableMutexLock destinations_lock(&destinations_mutex_);
  Destination& destination = destinations_[destination_id];
  destinations_lock.Release();
  const absl::MutexLock lock(&destination.mutex);

  const bool is_eager = size_bytes <= kMaxEagerBytes;
  BufferAccount::Charge charge;
  std::optional<std::string> data;
  proto::DeliverMessageRequest request;
  request.set_probed_size_bytes(size_bytes);
  request.set_fork_id(identity_.fork_id);
  request.mutable_source()->set_member_id(identity_.member_id);
  request.mutable_source()->set_attempt(identity_.attempt);
  request.mutable_destination()->set_member_id(destination_id);
  request.set_sequence_number(++destination.last_sequence_number);

  // After a call with an unknown outcome, an attempt may have consumed the message. Sending it to
  // the next attempt as well would hand a restarted clone a consumed message.
  uint32_t possible_recipient_attempt = 0;
  for (Duration retry_delay = 1ms;; retry_delay = std::min(2 * retry_delay, kMaxRetryDelay)) {
    FF_ASSIGN_OR_RETURN(const proto::MemberRecord recipient,
                        WaitForRecipient(destination_id, limit));
    if (possible_recipient_attempt != 0 && recipient.attempt() != possible_recipient_attempt) {
      return absl::OkStatus();
    }

    // An empty probe precedes a large message, each repetition and a new connection. It waits for
    // space, and it shows without any doubt about the message whether the recipient can be reached.
    request.mutable_destination()->set_attempt(recipient.attempt());
    absl::Status status;
    if (!is_eager || retry_delay > 1ms ||
        channels_.GetChannel(recipient.host())->GetState(/*try_to_connect=*/false) !=
            GRPC_CHANNEL_READY) {
      request.set_is_space_probe(true);
      status = CallDestination(recipient.host(), request);
      request.set_is_space_probe(false);
    }
    if (status.ok()) {
      if (!data && !is_eager) {
        FF_ASSIGN_OR_RETURN(
            charge, outbound_account_.WaitForCharge(kTransferCopyCount * size_bytes, limit));
      }
      if (!data) {
        if (!is_eager) FF_RETURN_IF_ERROR(WaitForHeapSpace(size_bytes));
        FF_ASSIGN_OR_RETURN(data, read_payload());
      }
      request.mutable_data()->swap(*data);
      status = CallDestination(recipient.host(), request);
      request.mutable_data()->swap(*data);
      if (status.ok()) return status;
      if (!absl::IsNotFound(status) && !absl::IsResourceExhausted(status)) {
        possible_recipient_attempt = recipient.attempt();
      }
    }
    FF_RETURN_IF_ERROR(limit.CheckLimit());
    if (absl::IsResourceExhausted(status)) continue;
    view_->RequestWatch();  // The recipient may have ended or moved.
    std::this_thread::sleep_for(retry_delay);
  }
}

absl::StatusOr<proto::MemberRecord> Messenger::WaitForRecipient(uint32_t destination_id,
                                                                const WaitLimit& limit) {
  absl::ReleasableMutexLock lock(&mailbox_mutex_);
  const uint32_t min_attempt = newest_source_attempts_[destination_id];
  lock.Release();
  const auto has_destination = [&](const ForkState& state) {
    const proto::MemberRecord& member = state.members[destination_id];
    return (member.has_host() && member.attempt() >= min_attempt) || HasEnded(member);
  };
  FF_ASSIGN_OR_RETURN(const SharedForkState state, view_->WaitForState(has_destination, limit));
  const proto::MemberRecord& recipient = state->members[destination_id];
  const proto::MemberRecord& sender = state->members[identity_.member_id];
  if (sender.attempt() > identity_.attempt || sender.state() == proto::MemberRecord::FAILED) {
    return MakeGuestError(ESTALE, "this attempt is superseded or has been reported failed");
  }
  if (HasEnded(recipient) || (state->HasEnded() && destination_id != kParentId)) {
    return MakeGuestError(EHOSTDOWN, absl::StrFormat("member %d has ended", destination_id));
  }
  return recipient;
}

absl::Status Messenger::CallDestination(const proto::HostReference& host,
                                        const proto::DeliverMessageRequest& request) {
  // Long enough for a link that 64 senders share, and short enough to notice a restart.
  const Duration timeout = 2 * kSpaceProbeDuration + 4us * request.data().size();
  grpc::ClientContext context;
  SetDeadline(context, Clock::now() + timeout);
  proto::EmptyReply reply;
  return FromGrpcStatus(
      proto::Control::Stub(channels_.GetChannel(host)).DeliverMessage(&context, request, &reply));
}

absl::Status Messenger::ReceiveMessage(const WaitLimit& limit, const Receiver& receiver,
                                       const std::function<absl::Status(const Message&)>& deliver) {
  const absl::MutexLock lock(&mailbox_mutex_);
  while (true) {
    FF_RETURN_IF_ERROR(WaitForMessage(limit, receiver));
    const MessageHeader& oldest = *mailbox_.PeekMessage();
    if (!receiver.is_fenced || IsSourceConfirmed(oldest)) break;
    const absl::Status status = ConfirmSource(oldest.source_id);
    FF_RETURN_IF_ERROR(
        absl::IsUnavailable(status) ? AddContext(limit.CheckLimit(), status.message()) : status);
  }
  FF_ASSIGN_OR_RETURN(Message message, mailbox_.TakeMessage());
  is_delivering_ = true;
  mailbox_mutex_.Unlock();
  absl::Status status = deliver(message);
  mailbox_mutex_.Lock();
  is_delivering_ = false;
  if (!status.ok()) mailbox_.ReturnMessage(std::move(message));
  mailbox_changed_.NotifyAll();
  return status;
}

absl::Status Messenger::AcceptMessage(const proto::DeliverMessageRequest& request) {
  const uint32_t source_id = request.source().member_id();
  FF_RETURN_IF_ERROR(CheckMemberId(source_id));
  const MessageHeader header{source_id, request.source().attempt(), request.sequence_number()};
  const absl::MutexLock lock(&mailbox_mutex_);
  ++activity_count_;
  uint32_t& newest_attempt = newest_source_attempts_[source_id];
  newest_attempt = std::max(newest_attempt, header.source_attempt);
  std::erase_if(transfer_grants_,
                [&](const auto& entry) { return entry.second.expiry_time < header.arrival_time; });
  if (transfer_grants_.erase(source_id) > 0 || !request.is_space_probe()) {
    mailbox_changed_.NotifyAll();
  }
  const auto try_grant = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_) {
    return TryGrantTransfer(source_id, request.probed_size_bytes());
  };
  const bool is_accepted = request.is_space_probe()
                               ? mailbox_changed_.WaitUntil(
                                     mailbox_mutex_, Clock::now() + kSpaceProbeDuration, try_grant)
                               : mailbox_.AddMessage(header, request.data());
  return is_accepted ? absl::OkStatus() : absl::ResourceExhaustedError("the mailbox is full");
}

bool Messenger::TryGrantTransfer(uint32_t source_id, uint64_t size_bytes) {
  if (!mailbox_.HasSpace(source_id, size_bytes)) return false;
  if (size_bytes <= kMaxEagerBytes) return true;
  if (source_id != identity_.member_id && !HasHeapSpace(size_bytes)) return false;
  auto charge = inbound_account_.WaitForCharge(kTransferCopyCount * size_bytes,
                                               {.deadline = TimePoint::min()});
  if (!charge.ok()) return false;
  transfer_grants_[source_id] = {*std::move(charge), Clock::now() + kGrantLifetime};
  return true;
}

uint64_t Messenger::AnswerProbe(uint64_t deadlocked_activity_count) {
  const absl::MutexLock lock(&mailbox_mutex_);
  // A wait that is divided into calls has short gaps.
  const auto has_receiver = [this]() ABSL_SHARED_LOCKS_REQUIRED(mailbox_mutex_) {
    return !receiver_limits_.empty();
  };
  if (!mailbox_changed_.WaitUntil(mailbox_mutex_, Clock::now() + 20ms, has_receiver) ||
      is_delivering_ || mailbox_.PeekMessage() != nullptr) {
    return 0;
  }
  const auto switch_count = CountIdleThreadSwitches(receiver_pid_, receiver_limits_.size());
  // A cancelled call lingers, and another thread would be taken for its caller.
  const auto is_abandoned = [](const WaitLimit* limit) { return limit->is_abandoned(); };
  if (!switch_count || std::ranges::any_of(receiver_limits_, is_abandoned)) return 0;
  if (activity_count_ + *switch_count == deadlocked_activity_count) {
    deadlocked_activity_count_ = activity_count_;
    mailbox_changed_.NotifyAll();
  }
  return activity_count_ + *switch_count;
}

void Messenger::StartDeadlockCheckIfDue() {
  const SharedForkState state = view_->GetState();
  if (!state->IsCommitted() || !HasEnded(state->members[kParentId]) ||
      Clock::now() < next_deadlock_check_time_) {
    return;
  }
  next_deadlock_check_time_ = Clock::now() + kDeadlockCheckInterval;
  const auto run_check = [&channels = channels_, state, member_id = identity_.member_id] {
    BreakReceiveDeadlock(channels, *state, member_id);
  };
  TryStartThread([&] { std::thread(run_check).detach(); }).IgnoreError();
}

absl::Status Messenger::WaitForMessage(const WaitLimit& limit, const Receiver& receiver) {
  const auto has_message = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_) {
    DropSupersededMessages();
    return !is_delivering_ && mailbox_.PeekMessage() != nullptr;
  };
  const auto has_sender = [this] {
    const SharedForkState state = view_->GetState();
    if (!state->IsCommitted() || state->HasEnded()) return !state->HasEnded();
    return std::ranges::any_of(state->members, [&](const auto& member) {
      return &member != &state->members[identity_.member_id] && !HasEnded(member);
    });
  };
  const auto is_decided = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mailbox_mutex_) {
    if (has_message()) return true;
    if (!receiver.waits_without_limit || is_delivering_) return false;
    StartDeadlockCheckIfDue();
    return deadlocked_activity_count_ == activity_count_ || !has_sender();
  };
  receiver_pid_ = receiver.pid;
  if (receiver.waits_without_limit) receiver_limits_.insert(&limit);
  absl::Status arrival = limit.WaitUntil(mailbox_changed_, mailbox_mutex_, is_decided);
  receiver_limits_.erase(&limit);
  if (arrival.ok() && mailbox_.PeekMessage() == nullptr) {
    ++activity_count_;
    return MakeGuestError(EHOSTDOWN,
                          has_sender()
                              ? "the parent has ended, and all remaining clones wait for a message"
                              : kNoSenderMessage);
  }
  // Another thread's delivery is no reason to time out while messages are queued.
  if (absl::IsDeadlineExceeded(arrival) && is_delivering_) {
    mailbox_changed_.WaitUntil(
        mailbox_mutex_, Clock::now() + 1s,
        [this]() ABSL_SHARED_LOCKS_REQUIRED(mailbox_mutex_) { return !is_delivering_; });
    if (has_message()) arrival = absl::OkStatus();
  }
  return AddContext(arrival, has_sender() ? "no message has arrived" : kNoSenderMessage);
}

void Messenger::DropSupersededMessages() {
  const SharedForkState state = view_->GetState();
  // Each source needs one round at most.
  for (size_t round = 0; round < state->members.size(); ++round) {
    const MessageHeader* message = mailbox_.PeekMessage();
    if (message == nullptr || message->source_id >= state->members.size()) return;
    const uint32_t current_attempt = state->members[message->source_id].attempt();
    if (message->source_attempt >= current_attempt) return;
    mailbox_.SupersedeAttempts(message->source_id, current_attempt);
  }
}

// The view cannot prove that an attempt is current: on the minority side of a partition, neither
// host learns of its successor. A linearizable read that began after the message's arrival can, and
// covers every earlier message of that source too. See journal/message-fencing.md.
bool Messenger::IsSourceConfirmed(const MessageHeader& message) const {
  if (message.source_id == kParentId) return true;
  const auto confirmation = confirmation_times_.find(message.source_id);
  if (confirmation != confirmation_times_.end() && message.arrival_time < confirmation->second) {
    return true;
  }
  const SharedForkState state = view_->GetState();
  if (!state->IsCommitted()) return false;
  const proto::MemberRecord& source = state->members[message.source_id];
  return IsFinal(source) && source.attempt() == message.source_attempt;
}

absl::Status Messenger::ConfirmSource(uint32_t source_id) {
  // The parent usually hears from all clones. A clone reads less, since there are many of them.
  const bool confirms_all = identity_.member_id == kParentId;
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + kConfirmationTimeout;
  mailbox_mutex_.Unlock();
  const auto state = confirms_all ? forks_.ReadFork(identity_.fork_id, deadline)
                                  : forks_.ReadMember(identity_.fork_id, source_id, deadline);
  mailbox_mutex_.Lock();
  FF_RETURN_IF_ERROR(state.status());
  for (uint32_t clone_id = 1; clone_id < state->members.size(); ++clone_id) {
    if (!confirms_all && clone_id != source_id) continue;
    mailbox_.SupersedeAttempts(clone_id, state->members[clone_id].attempt());
    confirmation_times_[clone_id] = std::max(confirmation_times_[clone_id], start_time);
  }
  return absl::OkStatus();
}

}  // namespace flockfork
