#include "store/etcd/etcd_watcher.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <deque>

#include "proto/etcd.grpc.pb.h"
#include "rpc/status.h"
#include "store/etcd/cancelable_callback.h"
#include "store/etcd/etcd_requests.h"
#include "store/etcd/response_check.h"
#include "store/schema.h"

namespace flockfork {
namespace {

constexpr Duration kSnapshotTimeout = 3s;
constexpr Duration kConfirmationTimeout = 10s;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1s;
constexpr uint64_t kProbesPerLinearizableRead = 3;
constexpr Duration kReconnectDelay = 100ms;
// After a callback, further events accumulate for this multiple of its duration. Every member of a
// fork gets every member's events, and a callback's cost also grows with the number of members.
constexpr int kDelayPerCallbackDuration = 100;
constexpr Duration kMaxDeliveryDelay = 100ms;

// The queue has any number of entries, each with up to 512 KiB of clone hosts.
int GetEntriesPerPage(const std::string& prefix) {
  return prefix.starts_with(kQueueEntryPrefix) ? 64 : 0;
}

// Returns whether `event` records the result or the final state of a fork's member.
bool IsOutcome(const etcd::Event& event) {
  if (!absl::StrContains(event.entry().key(), "/members/")) return false;
  const auto member = DecodeRecord<proto::MemberRecord>(event.entry());
  return member.ok() && (member->has_result() || member->state() != proto::MemberRecord::RUNNING);
}

}  // namespace

struct EtcdWatcher::Registration {
  explicit Registration(WatchCallback function) : callback(std::move(function)) {}

  // Delivers `pending`, which is a heartbeat if it has no events.
  void DeliverUpdate() {
    const WatchUpdate update = std::exchange(pending, {.revision = pending.revision});
    const TimePoint start_time = Clock::now();
    callback.RunUnlessCanceled(update);
    if (update.is_snapshot || update.IsHeartbeat()) return;
    const TimePoint end_time = Clock::now();
    next_delivery_time =
        end_time + std::min(kDelayPerCallbackDuration * (end_time - start_time), kMaxDeliveryDelay);
  }

  int64_t watch_id = 0;
  std::string prefix;
  std::string snapshot_prefix;
  CancelableCallback<const WatchUpdate&> callback;
  std::atomic<bool> needs_snapshot = true;
  // Only the watcher's thread uses these two.
  WatchUpdate pending;
  TimePoint next_delivery_time;
};

// One Watch call to one member.
//
// A watch is created at the member's current revision, and the snapshot is read after that. The
// usual order, a read and then a watch from the read's revision, is slower: etcd puts a watch that
// starts in the past into a group that it serves only every 100 ms.
class EtcdWatcher::Stream {
 public:
  explicit Stream(EtcdWatcher& watcher)
      : watcher_(watcher), client_(watcher.client_), selection_(client_.GetSelection()) {
    PrepareEtcdCall(context_, TimePoint::max());
    call_ = etcd::Watch::Stub(client_.GetChannel(selection_))
                .AsyncWatch(&context_, &watcher_.queue_, &is_writing_);
  }

  // gRPC requires that every operation has completed.
  ~Stream() {
    context_.TryCancel();
    is_broken_ = true;
    while (is_writing_ || is_reading_) HandleEvent();
    grpc::Status status;
    is_reading_ = true;
    call_->Finish(&status, &is_reading_);
    while (is_reading_) HandleEvent();
  }

  // Returns when the call breaks, the client selects another member, or the watcher stops.
  void ServeWatches() {
    while (!is_broken_ && !watcher_.is_stopping_ && client_.GetSelection() == selection_) {
      if (std::exchange(is_woken_, false)) UpdateWatches();
      StartOperations();
      if (DeliverSnapshot()) continue;
      const TimePoint next_delivery_time = DeliverEvents();
      if (is_broken_) return;
      if (watches_.empty()) {
        HandleEvent();
      } else if (Clock::now() < next_probe_time_) {
        HandleEvent(std::min(next_probe_time_, next_delivery_time));
      } else {
        ProbeMember();
      }
    }
  }

 private:
  struct Watch {
    std::shared_ptr<Registration> registration;
    bool is_created = false;
  };

  void UpdateWatches() {
    const Registrations registrations = watcher_.GetRegistrations();
    std::erase_if(watches_, [&](const auto& entry) {
      if (registrations.contains(entry.first)) return false;
      requests_.emplace_back().mutable_cancel()->set_watch_id(entry.first);
      return true;
    });
    for (const auto& [watch_id, registration] : registrations) {
      if (!watches_.try_emplace(watch_id, Watch{registration}).second) continue;
      registration->needs_snapshot = true;
      etcd::WatchRequest::Create& create = *requests_.emplace_back().mutable_create();
      create.set_watch_id(watch_id);
      create.set_key(registration->prefix);
      create.set_range_end(GetPrefixEnd(registration->prefix));
    }
  }

  void StartOperations() {
    if (!is_started_) return;
    if (!std::exchange(is_reading_, true)) call_->Read(&response_, &is_reading_);
    if (is_writing_ || requests_.empty()) return;
    is_writing_ = true;
    call_->Write(requests_.front(), &is_writing_);
    requests_.pop_front();
  }

  // Serves one watch that needs a snapshot. Returns false if there is none.
  bool DeliverSnapshot() {
    for (auto& [watch_id, watch] : watches_) {
      if (!watch.is_created || !watch.registration->needs_snapshot.exchange(false)) continue;
      const std::string& prefix = watch.registration->snapshot_prefix;
      auto range = ReadPrefixSnapshot(client_, prefix, GetEntriesPerPage(prefix), kSnapshotTimeout);
      is_broken_ = !range.ok();
      if (is_broken_) return true;
      WatchUpdate& update = watch.registration->pending;
      update = {.is_snapshot = true, .revision = range->header().revision()};
      for (etcd::KeyValue& entry : *range->mutable_entries()) {
        *update.events.emplace_back().mutable_entry() = std::move(entry);
      }
      watch.registration->DeliverUpdate();
      return true;
    }
    return false;
  }

  // Delivers the pending events that are due, and returns when the next ones are.
  TimePoint DeliverEvents() {
    TimePoint next_time = TimePoint::max();
    for (const auto& [watch_id, watch] : watches_) {
      Registration& registration = *watch.registration;
      if (registration.pending.events.empty()) continue;
      if (Clock::now() >= registration.next_delivery_time) {
        DeliverConfirmedUpdate(registration);
      } else {
        next_time = std::min(next_time, registration.next_delivery_time);
      }
    }
    return next_time;
  }

  // A damaged member can apply a write that the others refuse. That shifts all its later revisions,
  // so the confirmation of one event covers the earlier ones.
  void DeliverConfirmedUpdate(Registration& registration) {
    if (is_broken_) return;
    auto& events = registration.pending.events;
    const auto outcome = std::find_if(events.rbegin(), events.rend(), IsOutcome);
    const absl::Status status =
        outcome == events.rend() ? absl::OkStatus() : ConfirmEntry(outcome->entry());
    if (status.ok()) return registration.DeliverUpdate();
    events.clear();
    is_broken_ = true;
    if (absl::IsDataLoss(status)) client_.ReportFailure(selection_);
  }

  absl::Status ConfirmEntry(const etcd::KeyValue& entry) {
    etcd::RangeResponse response;
    response.mutable_header()->set_revision(entry.mod_revision());
    *response.add_entries() = entry;
    const TimePoint now = Clock::now();
    return client_
        .ConfirmResponse(*client_.members_[selection_ % client_.GetMemberCount()],
                         ResponseCheck(MakeKeyRead(entry.key()), response), now,
                         now + kConfirmationTimeout)
        .status();
  }

  // A member that is paused or cut off just sends nothing. A read then times out, which makes the
  // client select another member.
  void ProbeMember() {
    etcd::RangeRequest read = MakeKeyRead("/");
    // A member without a leader refuses a serializable read too, but one whose disk has stalled
    // answers it.
    read.set_serializable(++probe_count_ % kProbesPerLinearizableRead != 0);
    client_.ReadRange(read, Clock::now() + kProbeTimeout).IgnoreError();
    next_probe_time_ = Clock::now() + kProbeInterval;
    for (const auto& [watch_id, watch] : watches_) DeliverConfirmedUpdate(*watch.registration);
  }

  // The tag of an operation is the address of the flag that is set while it is outstanding.
  void HandleEvent(TimePoint deadline = TimePoint::max()) {
    bool succeeded = false;
    auto* const flag = static_cast<bool*>(watcher_.WaitForEvent(succeeded, deadline));
    if (flag == nullptr) {
      is_woken_ = is_woken_ || succeeded;  // It stays false at the deadline.
      return;
    }
    *flag = false;
    is_started_ = true;
    if (is_broken_) return;
    if (!succeeded) {
      is_broken_ = true;
      client_.ReportFailure(selection_);
    } else if (flag == &is_reading_) {
      HandleResponse();
    }
  }

  void HandleResponse() {
    next_probe_time_ = Clock::now() + kProbeInterval;
    const auto entry = watches_.find(response_.watch_id());
    if (entry == watches_.end()) return;
    if (response_.canceled()) {  // The watch fell behind a compaction.
      is_broken_ = true;
      return;
    }
    entry->second.is_created = true;
    Registration& registration = *entry->second.registration;
    if (registration.needs_snapshot) return;  // The snapshot will include these events.
    WatchUpdate& update = registration.pending;
    const int64_t known_revision = update.revision;
    for (etcd::Event& event : *response_.mutable_events()) {
      if (event.entry().mod_revision() <= known_revision) continue;
      update.revision = event.entry().mod_revision();
      update.events.push_back(std::move(event));
    }
  }

  EtcdWatcher& watcher_;
  EtcdClient& client_;
  const uint64_t selection_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<etcd::WatchRequest, etcd::WatchResponse>> call_;
  std::map<int64_t, Watch> watches_;
  std::deque<etcd::WatchRequest> requests_;
  etcd::WatchResponse response_;
  TimePoint next_probe_time_ = Clock::now() + kProbeInterval;
  uint64_t probe_count_ = 0;
  bool is_woken_ = true;  // Each change of the registrations causes a wake-up.
  bool is_started_ = false;
  bool is_writing_ = true;  // The start of the call counts as a write.
  bool is_reading_ = false;
  bool is_broken_ = false;
};

std::unique_ptr<EtcdWatch> EtcdWatcher::WatchPrefix(std::string prefix, WatchCallback callback,
                                                    const std::string& snapshot_prefix) {
  auto registration = std::make_shared<Registration>(std::move(callback));
  registration->snapshot_prefix = snapshot_prefix.empty() ? prefix : snapshot_prefix;
  registration->prefix = std::move(prefix);
  {
    const absl::MutexLock lock(&mutex_);
    registration->watch_id = next_watch_id_++;
    registrations_.emplace(registration->watch_id, registration);
    if (!thread_.joinable()) thread_ = std::thread(&EtcdWatcher::RunThread, this);
  }
  WakeThread();
  return std::make_unique<EtcdWatch>(*this, std::move(registration));
}

void EtcdWatcher::StopThread() {
  is_stopping_ = true;
  WakeThread();
  if (thread_.joinable()) thread_.join();
  queue_.Shutdown();
  void* tag = nullptr;
  bool succeeded = false;
  while (queue_.Next(&tag, &succeeded)) {
  }
}

void EtcdWatcher::WakeThread() {
  const absl::MutexLock lock(&mutex_);
  if (wake_alarm_ != nullptr) return;
  wake_alarm_ = std::make_unique<grpc::Alarm>();
  wake_alarm_->Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), &wake_alarm_);
}

void EtcdWatcher::RunThread() {
  bool succeeded = false;
  while (!is_stopping_) {
    if (GetRegistrations().empty()) {
      WaitForEvent(succeeded);
      continue;
    }
    const TimePoint earliest_reconnect_time = Clock::now() + kReconnectDelay;
    Stream(*this).ServeWatches();
    std::this_thread::sleep_until(earliest_reconnect_time);
  }
}

void* EtcdWatcher::WaitForEvent(bool& succeeded, TimePoint deadline) {
  void* tag = nullptr;
  queue_.AsyncNext(&tag, &succeeded, ToGrpcDeadline(deadline));
  if (tag != &wake_alarm_) return tag;
  const absl::MutexLock lock(&mutex_);
  wake_alarm_.reset();
  return nullptr;
}

EtcdWatcher::Registrations EtcdWatcher::GetRegistrations() {
  const absl::MutexLock lock(&mutex_);
  return registrations_;
}

EtcdWatch::EtcdWatch(EtcdWatcher& watcher, std::shared_ptr<EtcdWatcher::Registration> registration)
    : watcher_(watcher), registration_(std::move(registration)) {}

EtcdWatch::~EtcdWatch() {
  registration_->callback.CancelCalls();
  {
    const absl::MutexLock lock(&watcher_.mutex_);
    watcher_.registrations_.erase(registration_->watch_id);
  }
  watcher_.WakeThread();
}

void EtcdWatch::RequestSnapshot() {
  registration_->needs_snapshot = true;
  watcher_.WakeThread();
}

}  // namespace flockfork
