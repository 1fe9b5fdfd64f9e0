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

bool LossTracker::RecordSeparation(const proto::TaskSummary& report, uint64_t start_time,
                                   Loss& loss) {
  if (excluded_worker_ids_.contains(report.worker_id())) return false;
  Host& reader = hosts_[report.host()];
  std::set<std::string> suspected_names;
  for (const std::string& name : report.failure().separated_hosts()) {
    Host& holder = hosts_[name];
    if (holder.loss_time > start_time) continue;
    reader.worker_ids.insert(report.worker_id());
    reader.unreachable_peers.insert(name);
    holder.unreachable_peers.insert(report.host());
    suspected_names.insert(name);
  }
  if (suspected_names.empty() || separation_time_ > start_time) return false;
  // The hosts may only be overloaded.
  if (std::exchange(separation_time_, ++time_) == 0) return true;
  const auto has_fewer_failures = [&](const std::string& name) {
    return hosts_[name].unreachable_peers.size() < reader.unreachable_peers.size();
  };
  if (std::ranges::all_of(suspected_names, has_fewer_failures)) suspected_names = {report.host()};
  for (const std::string& name : suspected_names) {
    for (const uint64_t worker_id : hosts_[name].worker_ids) {
      if (excluded_worker_ids_.insert(worker_id).second) io_.ExcludeWorker(worker_id);
    }
  }
  loss.hosts.merge(suspected_names);
  return true;
}

Loss LossTracker::RecordFailure(const proto::TaskSummary& report, uint64_t start_time) {
  const proto::TaskSummary::Failure& failure = report.failure();
  Loss loss{.file_ids = {failure.lost_file_ids().begin(), failure.lost_file_ids().end()}};
  bool may_be_slow = RecordSeparation(report, start_time, loss);
  for (const std::string& name : failure.unreachable_hosts()) {
    const Host& holder = hosts_[name];
    // The files that the operation has tried to read are already being replaced.
    if (holder.loss_time > start_time) continue;
    may_be_slow |= holder.loss_time != 0 && holder.result_time > holder.loss_time;
    loss.hosts.insert(name);
  }
  if (loss.hosts.empty() && !may_be_slow) return loss;
  for (const std::string& name : loss.hosts) hosts_[name].loss_time = ++time_;
  if (may_be_slow) timeout_ms_ = std::min(2 * timeout_ms_, kMaxTimeoutMs);
  proto::ReadPolicy policy;
  policy.set_timeout_ms(timeout_ms_);
  policy.set_recovery_count(++recovery_count_);
  io_.SetReadPolicy(policy);
  return loss;
}

}  // namespace flockfork
