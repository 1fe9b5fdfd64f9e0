#include "job_output/loss_tracker.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr uint64_t kMaxTimeoutMs = LossTracker::kInitialTimeoutMs << 6;

}  // namespace

bool Loss::Affects(const Producer& producer) const {
  if (producer.state != Producer::kAvailable || !producer.summary->has_file()) return false;
  const proto::JobFileName& file = producer.summary->file();
  return file_ids.contains(file.file_id()) || hosts.contains(file.host());
}

void LossTracker::RecordResult(Producer& producer, SharedSummary summary) {
  Host& host = hosts_[summary->host()];
  host.worker_ids.insert(summary->worker_id());
  host.result_time = ++time_;
  producer = {Producer::kAvailable, std::move(summary)};
}

bool LossTracker::IsRepeatedFailure(const proto::TaskSummary::Failure& failure) const {
  return std::ranges::any_of(failure.unreachable_hosts(), [this](const std::string& name) {
    const auto host = hosts_.find(name);
    return host != hosts_.end() && host->second.loss_time != 0 &&
           host->second.result_time > host->second.loss_time;
  });
}

Loss LossTracker::RecordFailure(const proto::TaskSummary& report, uint64_t start_time) {
  const proto::TaskSummary::Failure& failure = report.failure();
  Loss loss{.file_ids = {failure.lost_file_ids().begin(), failure.lost_file_ids().end()}};
  if (excluded_worker_ids_.contains(report.worker_id())) return loss;
  const bool is_from_worker = report.worker_id() != 0;
  Host& reader = hosts_[report.host()];
  reader.worker_ids.insert(report.worker_id());
  for (const std::string& name : failure.unreachable_hosts()) {
    reader.unreachable_peers.insert(name);
    hosts_[name].unreachable_peers.insert(report.host());
  }
  bool has_repeated_loss = false;
  for (const std::string& name : failure.unreachable_hosts()) {
    Host& holder = hosts_[name];
    // The files that the operation has tried to read are already being replaced.
    if (holder.loss_time > start_time) continue;
    const bool is_repeated = holder.loss_time != 0 && holder.result_time > holder.loss_time;
    has_repeated_loss |= is_repeated;
    holder.loss_time = ++time_;
    loss.hosts.insert(name);
    if (!is_repeated || !is_from_worker || &holder == &reader) continue;
    // A tie selects the holder, which unlike the reader can be dead by now.
    const bool is_reader_worse = reader.unreachable_peers.size() > holder.unreachable_peers.size();
    for (const uint64_t worker_id : (is_reader_worse ? reader : holder).worker_ids) {
      if (excluded_worker_ids_.insert(worker_id).second) io_.ExcludeWorker(worker_id);
    }
  }
  if (loss.hosts.empty()) return loss;
  // A host that has returned may only have been slow.
  if (has_repeated_loss) timeout_ms_ = std::min(2 * timeout_ms_, kMaxTimeoutMs);
  proto::ReadPolicy policy;
  policy.set_timeout_ms(timeout_ms_);
  policy.set_recovery_count(++recovery_count_);
  io_.SetReadPolicy(policy);
  return loss;
}

}  // namespace flockfork
