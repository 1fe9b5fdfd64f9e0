#include "slurm/allocation_monitor.h"

#include <spdlog/spdlog.h>

#include "base/random.h"

namespace flockfork {

AllocationMonitor::AllocationMonitor(Options options) : options_(std::move(options)) {
  thread_.RequestStep();
}

absl::Status AllocationMonitor::CheckAllocation(uid_t uid, TimePoint deadline,
                                                TimePoint start_time) {
  const absl::MutexLock lock(&mutex_);
  const TimePoint now = Clock::now();
  User& user = users_[uid];
  const auto has_allocation = [&] { return user.job_id.ok() && now < user.expiry_time; };
  if (has_allocation()) return absl::OkStatus();
  user.request_time = now;
  thread_.RequestStep();
  // A fork that waits here holds its grant of this host, which the queue denies to all others.
  if (absl::IsPermissionDenied(user.job_id.status()) && user.query_time > start_time)
    return user.job_id.status();
  while (user.query_time < now && !has_allocation()) {
    if (Clock::now() >= deadline) {
      return absl::FailedPreconditionError("cannot query Slurm: slurmctld does not answer");
    }
    query_finished_.WaitUntil(mutex_, deadline);
  }
  return user.job_id.status();
}

TimePoint AllocationMonitor::RunDueQueries() {
  const std::set<uid_t> clone_owners = options_.list_clone_owners();
  const TimePoint now = Clock::now();
  TimePoint next_step_time = now + options_.min_query_interval;
  std::map<uid_t, std::string> due_job_ids;
  {
    const absl::MutexLock lock(&mutex_);
    for (auto& [uid, user] : users_) {
      if (!clone_owners.contains(uid)) user.outage_start_time.reset();
      const bool is_requested = user.request_time > user.query_time;
      if (!is_requested && !clone_owners.contains(uid)) continue;
      const TimePoint due_time =
          is_requested ? user.query_time + options_.min_query_interval : user.poll_time;
      if (due_time <= now) due_job_ids[uid] = user.job_id.value_or("");
      next_step_time = std::min(next_step_time, due_time);
    }
  }
  for (const auto& [uid, job_id] : due_job_ids) QueryUser(uid, job_id);
  return next_step_time;
}

void AllocationMonitor::QueryUser(uid_t uid, const std::string& likely_job_id) {
  const TimePoint query_time = Clock::now();
  const absl::StatusOr<std::string> job_id = options_.find_job(uid, likely_job_id);
  bool must_kill = absl::IsPermissionDenied(job_id.status());
  {
    const absl::MutexLock lock(&mutex_);
    User& user = users_[uid];
    user.job_id = job_id;
    user.query_time = query_time;
    user.expiry_time =
        Clock::now() + std::max(options_.min_query_interval, Clock::now() - query_time);
    query_finished_.NotifyAll();
    if (job_id.ok() || must_kill) {
      user.outage_start_time.reset();
    } else if (user.outage_start_time) {
      must_kill = Clock::now() - *user.outage_start_time >= options_.outage_timeout;
    } else {
      user.outage_start_time = query_time;
      spdlog::warn("uid={} {}", uid, std::string(job_id.status().message()));
    }
  }
  if (must_kill) options_.kill_clones(uid, job_id.status());
  const Duration poll_interval = options_.get_poll_interval();  // Can block.
  const absl::MutexLock lock(&mutex_);
  users_[uid].poll_time = Clock::now() + poll_interval;
}

Duration ComputeSlurmPollInterval(size_t host_count) {
  const Duration interval = std::max<Duration>(2s, static_cast<int64_t>(host_count) * 40ms);
  // The hosts of a fork start together, and must not poll together.
  return interval * (75 + GenerateRandom<uint32_t>() % 51) / 100;
}

}  // namespace flockfork
