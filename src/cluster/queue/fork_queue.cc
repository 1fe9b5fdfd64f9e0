#include "cluster/queue/fork_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/random.h"
#include "cluster/cluster_context.h"
#include "cluster/queue/queue_evaluator.h"
#include "store/etcd/cancelable_callback.h"
#include "store/host_registry.h"
#include "store/queue_store.h"

namespace flockfork {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kLeaseCheckInterval = 250ms;
// An evaluator starts with a read of all unfinished forks, so it outlasts short gaps in a backlog.
constexpr Duration kEvaluatorIdleTimeout = 2s;
constexpr Duration kWatchIdleTimeout = 2s;
// All waiting daemons see an evaluator's loss at once. Most then see its successor within this
// time.
constexpr Duration kMaxClaimDelay = 200ms;

}  // namespace

struct ForkQueue::LocalEntry {
  LocalEntry(const QueueRequest& request, std::function<void()> callback)
      : value(EncodeRecord(EncodeQueueRequest(request))), on_grant(std::move(callback)) {}

  const std::string value;
  CancelableCallback<> on_grant;
  int64_t lease_id = 0;                   // Of the last write. Only thread_ uses it.
  std::optional<proto::HostGrant> grant;  // Guarded by mutex_.
};

QueueTicket::~QueueTicket() {
  absl::ReleasableMutexLock lock(&queue_.mutex_);
  const auto entry = queue_.entries_.extract(key_);
  queue_.withdrawn_keys_.insert(key_);
  lock.Release();
  entry.mapped()->on_grant.CancelCalls();
  queue_.thread_.RequestStep();
}

std::optional<proto::HostGrant> QueueTicket::GetGrant() const {
  const absl::MutexLock lock(&queue_.mutex_);
  return queue_.entries_.at(key_)->grant;
}

ForkQueue::ForkQueue(EtcdClient& etcd, const HostRegistry& registry, HostDirectory& hosts,
                     ChannelPool& channels)
    : etcd_(etcd),
      registry_(registry),
      hosts_(hosts),
      channels_(channels),
      thread_("ff-queue", [this] { return RunStep(); }) {}

ForkQueue::~ForkQueue() {
  thread_.StopThread();
  entry_watch_.reset();
  evaluator_watch_.reset();
}

std::unique_ptr<QueueTicket> ForkQueue::EnqueueRequest(const QueueRequest& request,
                                                       std::function<void()> on_grant) {
  auto entry = std::make_shared<LocalEntry>(request, std::move(on_grant));
  const absl::MutexLock lock(&mutex_);
  std::string key = GetQueueEntryKey(registry_.GetHost(), request.fork_id, ++ticket_count_);
  entries_.emplace(key, std::move(entry));
  thread_.RequestStep();
  return std::make_unique<QueueTicket>(*this, std::move(key));
}

absl::StatusOr<bool> ForkQueue::HasOtherWaiters(const std::string& fork_id, TimePoint deadline) {
  // A fork that grows has an entry even on an idle pool, which grants it within this time.
  constexpr Duration kGrantDelay = 300ms;
  QueueStore store(etcd_);
  FF_ASSIGN_OR_RETURN(const QueueSample first, store.SampleEntries(fork_id, deadline));
  if (first.is_partial || first.waiting_fork_ids.empty()) return first.is_partial;
  std::this_thread::sleep_for(kGrantDelay);
  FF_ASSIGN_OR_RETURN(const QueueSample second, store.SampleEntries(fork_id, deadline));
  return std::ranges::any_of(first.waiting_fork_ids, [&](const std::string& waiting_id) {
    return second.waiting_fork_ids.contains(waiting_id);
  });
}

void ForkQueue::ApplyEntryUpdate(const WatchUpdate& update) {
  for (const etcd::Event& event : update.events) {
    if (event.type() == etcd::Event::DELETE) continue;
    const auto value = DecodeRecord<proto::QueueEntry>(event.entry());
    if (!value.ok() || !value->has_grant()) continue;
    absl::ReleasableMutexLock lock(&mutex_);
    const auto known = entries_.find(event.entry().key());
    if (known == entries_.end()) {  // A write that timed out can take effect after the deletion.
      withdrawn_keys_.insert(event.entry().key());
      thread_.RequestStep();
    } else if (const std::shared_ptr<LocalEntry> entry = known->second; !entry->grant) {
      entry->grant = value->grant();
      lock.Release();
      entry->on_grant.RunUnlessCanceled();
    }
  }
}

void ForkQueue::ApplyEvaluatorUpdate(const WatchUpdate& update) {
  if (update.IsHeartbeat()) return;
  const absl::MutexLock lock(&mutex_);
  role_ = {.view_revision = update.revision, .claim_time = Clock::now()};
  if (!update.events.empty() && update.events.back().type() != etcd::Event::DELETE) {
    role_.key_revision = update.events.back().entry().mod_revision();
    // A claim that timed out can have taken effect. Its repetition then succeeds.
    const bool is_own = update.events.back().entry().lease_id() == registry_.GetLeaseId();
    if (!is_own) role_.claim_time = TimePoint::max();
  } else if (!update.is_snapshot) {
    role_.claim_time += Duration(GenerateRandom<uint32_t>() % kMaxClaimDelay.count());
  }
  thread_.RequestStep();
}

TimePoint ForkQueue::RunStep() {
  absl::ReleasableMutexLock lock(&mutex_);
  const bool has_entries = !entries_.empty();
  const EvaluatorRole role = role_;
  lock.Release();

  if (has_entries && entry_watch_ == nullptr) {
    EtcdWatcher& watcher = etcd_.GetWatcher();
    evaluator_watch_ = watcher.WatchPrefix(kQueueEvaluatorKey,
                                           std::bind_front(&ForkQueue::ApplyEvaluatorUpdate, this));
    entry_watch_ = watcher.WatchPrefix(GetQueueEntryPrefix(registry_.GetHost()),
                                       std::bind_front(&ForkQueue::ApplyEntryUpdate, this));
  }
  absl::Status status = WriteEntries();
  if (status.ok()) status = UpdateEvaluator(role, has_entries);
  if (has_entries || evaluator_ != nullptr || !status.ok()) last_use_time_ = Clock::now();
  if (!status.ok()) {
    spdlog::debug("writing to the queue failed: {}", status.ToString());
    return Clock::now() + kRetryDelay;
  }
  if (Clock::now() - last_use_time_ < kWatchIdleTimeout) {
    const bool may_claim = has_entries && evaluator_ == nullptr && role.claim_time > Clock::now();
    return std::min(Clock::now() + kLeaseCheckInterval,
                    may_claim ? role.claim_time : TimePoint::max());
  }
  entry_watch_.reset();
  evaluator_watch_.reset();
  const absl::MutexLock reset_lock(&mutex_);
  role_ = {};
  return TimePoint::max();
}

// Entries vanish with a lease, and are written again under the next one.
absl::Status ForkQueue::WriteEntries() {
  const int64_t lease_id = registry_.GetLeaseId();
  std::vector<etcd::Operation> operations;
  std::vector<std::shared_ptr<LocalEntry>> written_entries;
  absl::ReleasableMutexLock lock(&mutex_);
  for (const auto& [key, entry] : entries_) {
    if (entry->lease_id == lease_id || entry->grant) continue;
    operations.push_back(MakePut(key, entry->value, lease_id));
    written_entries.push_back(entry);
  }
  const std::set<std::string> deleted_keys = withdrawn_keys_;
  lock.Release();
  std::ranges::transform(deleted_keys, std::back_inserter(operations), MakeDelete);

  FF_RETURN_IF_ERROR(RunOperations(etcd_, std::move(operations), GetStoreDeadline()).status());
  for (const auto& entry : written_entries) entry->lease_id = lease_id;
  const absl::MutexLock end_lock(&mutex_);
  for (const std::string& key : deleted_keys) withdrawn_keys_.erase(key);
  return absl::OkStatus();
}

absl::Status ForkQueue::UpdateEvaluator(const EvaluatorRole& role, bool has_entries) {
  QueueStore store(etcd_);
  if (evaluator_ != nullptr) {
    const int64_t revision = evaluator_->GetRoleRevision();
    const bool is_superseded = role.view_revision >= revision && role.key_revision != revision;
    const bool is_idle =
        !has_entries && evaluator_->GetIdleStartTime() < Clock::now() - kEvaluatorIdleTimeout;
    if (is_idle) FF_RETURN_IF_ERROR(store.ReleaseEvaluatorRole(revision, GetStoreDeadline()));
    if (is_idle || is_superseded) evaluator_.reset();
    return absl::OkStatus();
  }
  const bool is_needed =
      role.key_revision == 0 ? has_entries : role.key_revision > last_role_revision_;
  if (!is_needed || Clock::now() < role.claim_time) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const int64_t revision,
                      store.ClaimEvaluatorRole(registry_.GetHost().name(), registry_.GetLeaseId(),
                                               GetStoreDeadline()));
  if (revision == 0) return absl::OkStatus();
  spdlog::info("this host now evaluates the queue");
  last_role_revision_ = revision;
  evaluator_ = std::make_unique<QueueEvaluator>(etcd_, hosts_, channels_, revision);
  return absl::OkStatus();
}

}  // namespace flockfork
