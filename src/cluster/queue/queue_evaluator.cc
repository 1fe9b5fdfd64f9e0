#include "cluster/queue/queue_evaluator.h"

#include <spdlog/spdlog.h>

#include "cluster/cluster_context.h"
#include "store/fork_catalog.h"
#include "store/queue_store.h"

namespace flockfork {
namespace {

constexpr Duration kRetryDelay = 100ms;
// Events accumulate for this multiple of an evaluation's duration, which grows with the pool.
constexpr int kPausePerEvaluationDuration = 3;
constexpr Duration kMaxPause = 100ms;
constexpr Duration kPreemptionRetryInterval = 250ms;
constexpr Duration kPreemptionCallTimeout = 2s;

}  // namespace

QueueEvaluator::QueueEvaluator(EtcdClient& etcd, HostDirectory& hosts, ChannelPool& channels,
                               int64_t role_revision)
    : etcd_(etcd),
      hosts_(hosts),
      role_revision_(role_revision),
      client_(channels, /*fork_id=*/"", /*epoch=*/0),
      thread_("ff-evaluator", [this] { return RunStep(); }),
      host_subscription_(hosts.SubscribeToChanges([this] {
        have_hosts_changed_ = true;
        thread_.RequestStep();
      })),
      image_watch_(etcd.GetWatcher().WatchPrefix(
          kImageListingPrefix, std::bind_front(&QueueEvaluator::ApplyImageUpdate, this))),
      watch_(etcd.GetWatcher().WatchPrefix(
          kForksAndQueuePrefix,
          [this](const WatchUpdate& update) {
            if (update.IsHeartbeat()) return;
            const absl::MutexLock lock(&mutex_);
            received_updates_.push_back(update);
            thread_.RequestStep();
          },
          /*snapshot_prefix=*/kQueueEntryPrefix)) {}

TimePoint QueueEvaluator::RunStep() {
  if (Clock::now() < next_step_time_) return next_step_time_;
  const absl::StatusOr<TimePoint> next_time = EvaluateQueue();
  if (next_time.ok()) return *next_time;
  spdlog::warn("evaluating the queue failed: {}", next_time.status().ToString());
  return next_step_time_ = Clock::now() + kRetryDelay;
}

void QueueEvaluator::ApplyImageUpdate(const WatchUpdate& update) {
  if (update.IsHeartbeat()) return;
  const absl::MutexLock lock(&mutex_);
  if (update.is_snapshot) images_ = {};
  for (const etcd::Event& event : update.events) images_.ApplyEntry(event.entry());
  have_images_changed_ = true;
  thread_.RequestStep();
}

absl::Status QueueEvaluator::ApplyUpdates() {
  if (have_hosts_changed_.exchange(false)) live_hosts_.reset();
  const bool needs_hosts = !live_hosts_;
  if (needs_hosts) {
    FF_ASSIGN_OR_RETURN(live_hosts_, hosts_.GetLiveHosts(GetStoreDeadline()));
  }
  {
    const absl::MutexLock lock(&mutex_);
    std::ranges::move(std::exchange(received_updates_, {}), std::back_inserter(pending_updates_));
    if (std::exchange(have_images_changed_, false) || needs_hosts) {
      for (proto::HostRecord& record : *live_hosts_) images_.CopyToRecord(record);
    }
  }
  for (; !pending_updates_.empty(); pending_updates_.pop_front()) {
    if (pending_updates_.front().is_snapshot) {
      FF_ASSIGN_OR_RETURN(const auto forks,
                          ForkCatalog(etcd_).ReadActiveForkKeys(GetStoreDeadline()));
      view_.emplace();
      for (const auto& [fork_id, entries] : forks) view_->AddFork(fork_id, entries);
    }
    for (const etcd::Event& event : pending_updates_.front().events) {
      if (event.type() == etcd::Event::DELETE) {
        view_->ApplyDelete(event.entry(), Clock::now());
      } else {
        view_->ApplyPut(event.entry(), Clock::now());
      }
    }
  }
  return absl::OkStatus();
}

void QueueEvaluator::SendPreemptions(TimePoint now) {
  std::erase_if(preemption_retry_times_, [now](const auto& entry) { return entry.second <= now; });
  for (const auto& [preemption, may_freeze] : policy_.GetPreemptions()) {
    if (!preemption_retry_times_.emplace(preemption, now + kPreemptionRetryInterval).second)
      continue;
    const auto record = std::ranges::lower_bound(
        *live_hosts_, preemption.host_name, {},
        [](const proto::HostRecord& entry) { return entry.host().name(); });
    proto::PreemptCloneRequest request;
    request.set_fork_id(preemption.fork_id);
    request.set_may_freeze(may_freeze);
    client_.StartCall(record->host(), &proto::ClonePreemption::Stub::AsyncPreemptClone, request,
                      now + kPreemptionCallTimeout, [](const auto&, const auto&) {});
  }
  client_.Drain(now + 20ms);  // A call makes progress only while its client is polled.
}

absl::StatusOr<TimePoint> QueueEvaluator::EvaluateQueue() {
  FF_RETURN_IF_ERROR(ApplyUpdates());
  if (!view_) return TimePoint::max();
  const TimePoint start_time = Clock::now();
  const QueueView::Input input = view_->PrepareInput(start_time);
  idle_start_time_ =
      view_->HasEntries() ? TimePoint::max() : std::min(idle_start_time_.load(), start_time);
  if (input.requests.empty()) return input.expiry_time;

  std::vector<etcd::KeyValue> entries;
  for (auto& [index, grant] :
       policy_.GrantHosts(*live_hosts_, view_->GetOccupancy(), input.requests, start_time)) {
    proto::QueueEntry addition;  // Concatenated messages are parsed as their union.
    *addition.mutable_grant() = std::move(grant);
    addition.AppendToString(entries.emplace_back(*input.stored_entries[index]).mutable_value());
  }
  const TimePoint end_time = Clock::now();
  next_step_time_ =
      end_time + std::min(kPausePerEvaluationDuration * (end_time - start_time), kMaxPause);
  SendPreemptions(end_time);
  TimePoint expiry_time = std::min(input.expiry_time, policy_.GetNextDelayEnd(start_time));
  if (!policy_.GetPreemptions().empty()) {
    expiry_time = std::min(expiry_time, end_time + kPreemptionRetryInterval);
  }
  if (entries.empty()) return expiry_time;

  // An event follows both a write and a conflict, and causes the next evaluation.
  FF_ASSIGN_OR_RETURN(entries, QueueStore(etcd_).RewriteEntries(std::move(entries), role_revision_,
                                                                GetStoreDeadline()));
  for (const etcd::KeyValue& entry : entries) view_->ApplyPut(entry, Clock::now());
  return expiry_time;
}

}  // namespace flockfork
