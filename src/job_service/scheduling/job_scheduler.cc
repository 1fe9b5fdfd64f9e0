#include "job_service/scheduling/job_scheduler.h"

#include <algorithm>
#include <deque>
#include <set>

#include "cluster/placement/placement.h"
#include "protocol/job_id.h"

namespace flockfork {
namespace {

constexpr Duration kHostRetryDelay = 5s;
// Bounds a user's processes if the estimate of the room is wrong, as for an image of unknown size.
constexpr int kMaxWaitingControllers = 8;
// The remainder of kMaxWaitingControllers is for the jobs that have free hosts.
constexpr size_t kMaxControllersWithoutCapacity = 4;

CloneDemand GetJobCloneDemand(const proto::JobRecord& record) {
  return {.core_count = record.demand().core_count(),
          .memory_bytes = record.demand().memory_bytes()};
}

uint64_t CountRequestedCores(const proto::JobRecord& record) {
  return uint64_t{record.demand().clone_count()} * std::max(record.demand().core_count(), 1U);
}

int GetPriority(const StoredJob& job) { return job.record.summary().priority(); }

// The order among the jobs of one user.
bool Precedes(const StoredJob& job, const StoredJob& other) {
  if (GetPriority(job) != GetPriority(other)) return GetPriority(job) > GetPriority(other);
  return job.GetJobId() < other.GetJobId();
}

}  // namespace

std::vector<const proto::HostRecord*> FilterUsableHosts(const proto::JobRecord& record,
                                                        std::span<const proto::HostRecord> hosts) {
  const absl::StatusOr<HostNameSet> names = ExpandCloneHosts(record.demand().clone_hosts());
  std::vector<const proto::HostRecord*> usable_hosts;
  for (const proto::HostRecord& host : hosts) {
    if (names.ok() && !host.is_draining() && IsHostAllowed(*names, host.host().name()) &&
        CanHoldClone(GetHostCapacity(host), {}, {})) {
      usable_hosts.push_back(&host);
    }
  }
  return usable_hosts;
}

std::string DescribeJobWait(const proto::JobRecord& record,
                            std::span<const proto::HostRecord> hosts) {
  if (!record.has_ending_state() && FilterUsableHosts(record, hosts).empty()) {
    const std::string& host_list = record.demand().clone_hosts();
    return absl::StrFormat(
        "waiting, because each host of %s is down, is draining or runs no clones",
        host_list.empty() ? "the pool" : "--clone-hosts " + host_list);
  }
  if (!record.wait_reason().empty()) return record.wait_reason();
  return record.summary().state() == proto::JobSummary::QUEUED && !record.has_ending_state()
             ? "waiting for its turn, and for room for one clone"
             : "waiting for a new controller";
}

// One call of Poll.
class JobScheduler::Pass {
 public:
  Pass(JobScheduler& scheduler, PoolSnapshot pool, TimePoint now)
      : scheduler_(scheduler), pool_(std::move(pool)), now_(now) {
    SeparateRefusingHosts();
  }

  std::vector<JobAction> SelectActions() {
    std::vector<Entry*> idle_entries;
    for (auto& [job_id, entry] : scheduler_.jobs_) {
      if (entry.job.has_controller) {
        CountController(entry, entry.job.record.controller_host_name());
      } else if (now_ < entry.retry_time) {
        CountController(entry, entry.start_host);
      } else {
        idle_entries.push_back(&entry);
      }
    }
    for (Entry* entry : idle_entries) RecoverOrEnqueue(*entry);
    AdmitQueuedJobs();
    return std::move(actions_);
  }

 private:
  using HostList = std::vector<const proto::HostRecord*>;

  struct User {
    uint64_t core_count = 0;
    std::vector<const StoredJob*> waiting_jobs;  // Those with a controller and without clones.
    std::deque<Entry*> queue;
    std::set<size_t> blocked_demands;
  };

  void SeparateRefusingHosts() {
    std::erase_if(pool_.hosts, [this](const proto::HostRecord& host) {
      const auto item = scheduler_.refusals_.find(host.host().name());
      if (item == scheduler_.refusals_.end()) return false;
      std::optional<uint64_t>& incarnation = item->second.incarnation;
      if (!incarnation.has_value()) incarnation = host.host().incarnation();
      if (incarnation != host.host().incarnation()) return false;
      refusing_hosts_.push_back(host);
      return true;
    });
  }

  // Returns the reason if the job has live hosts, and all of them refuse controllers.
  std::optional<std::string> FindRefusal(const proto::JobRecord& record) {
    if (refusing_hosts_.empty() || !ListUsableHosts(record).empty()) return std::nullopt;
    std::vector<proto::HostRecord> undrained_hosts = pool_.hosts;
    for (proto::HostRecord& host : undrained_hosts) host.clear_is_draining();
    const HostList hosts = FilterUsableHosts(record, refusing_hosts_);
    if (hosts.empty() || !FilterUsableHosts(record, undrained_hosts).empty()) return std::nullopt;
    return scheduler_.refusals_.at(hosts.front()->host().name()).reason;
  }

  const HostList& ListUsableHosts(const proto::JobRecord& record) {
    const auto [entry, is_new] = usable_hosts_.try_emplace(record.demand().clone_hosts());
    if (is_new) entry->second = FilterUsableHosts(record, pool_.hosts);
    return entry->second;
  }

  HostList ListFreeHosts(const proto::JobRecord& record, const PoolUsage& usage) {
    HostList hosts = ListUsableHosts(record);
    std::erase_if(hosts, [&](const proto::HostRecord* host) {
      return !CanHoldClone(GetHostCapacity(*host), GetHostUsage(usage, host->host().name()),
                           GetJobCloneDemand(record));
    });
    return hosts;
  }

  void CountController(const Entry& entry, const std::string& host_name) {
    const proto::JobRecord& record = entry.job.record;
    ++controller_counts_[host_name];
    if (!entry.job.IsDetached() || record.has_ending_state()) return;
    User& user = users_[entry.owner_uid];
    user.core_count += CountRequestedCores(record);
    if (entry.job.has_controller && record.has_clones()) return;
    user.waiting_jobs.push_back(&entry.job);
    HostList hosts = ListFreeHosts(record, pool_.usage);
    hosts.resize(std::min<size_t>(hosts.size(), record.demand().clone_count()));
    for (const proto::HostRecord* host : hosts) {
      pool_.usage[host->host().name()].AddClone(GetJobCloneDemand(record));
    }
  }

  void AddAction(JobAction::Kind kind, Entry& entry, const std::string& host_name) {
    actions_.push_back({kind, entry.job.GetJobId(), entry.job.revision, host_name});
    entry.retry_time = now_ + kJobActionTimeout;
    entry.start_host = host_name;
  }

  void FailJob(Entry& entry, std::string reason) {
    AddAction(JobAction::kFailJob, entry, /*host_name=*/"");
    actions_.back().failure_reason = std::move(reason);
  }

  void StartController(Entry& entry) {
    const proto::JobRecord& record = entry.job.record;
    HostList hosts = ListUsableHosts(record);
    // A cleanup must not wait for the end of a drain, and only the submitter's host may have the
    // files of an attached job.
    const bool allows_any_host = record.has_ending_state() && hosts.empty();
    const auto is_submitting_host = [&](const std::string& name) {
      return name == record.submitter_host_name();
    };
    for (const proto::HostRecord& host : pool_.hosts) {
      if (allows_any_host || is_submitting_host(host.host().name())) hosts.push_back(&host);
    }
    if (hosts.empty()) return;
    const auto rank_host = [&](const proto::HostRecord* host) {
      const std::string& name = host->host().name();
      // A host without a failure comes first, and then the one with the oldest.
      const auto& failed_names = record.failed_host_names();
      return std::tuple(
          scheduler_.host_retry_times_.contains(name),
          failed_names.rend() - std::find(failed_names.rbegin(), failed_names.rend(), name),
          !is_submitting_host(name), controller_counts_[name],
          HashStably(entry.job.GetJobId() + name));
    };
    const std::string& host_name = std::ranges::min(hosts, {}, rank_host)->host().name();
    AddAction(JobAction::kStartController, entry, host_name);
    CountController(entry, host_name);
  }

  bool HasQueueTimeoutExpired(const proto::JobRecord& record) const {
    const auto timeout_ms = static_cast<int64_t>(record.demand().queue_timeout_ms());
    return timeout_ms > 0 && record.summary().state() == proto::JobSummary::QUEUED &&
           (pool_.now_unix_us - GetQueueStartUnixMicroseconds(record)) / 1000 >= timeout_ms;
  }

  // Returns why a detached job must fail without another controller.
  std::optional<std::string> FindFailureReason(const proto::JobRecord& record) {
    if (std::optional<std::string> refusal = FindRefusal(record)) return refusal;
    // Otherwise its controller tries once, and reports what the fork has lacked.
    if (!HasQueueTimeoutExpired(record) ||
        (record.retry_count() == 0 && !ListUsableHosts(record).empty())) {
      return std::nullopt;
    }
    return absl::StrFormat("the queue timeout of %g s expired while the job was %s",
                           static_cast<double>(record.demand().queue_timeout_ms()) / 1e3,
                           DescribeJobWait(record, pool_.hosts));
  }

  void RecoverOrEnqueue(Entry& entry) {
    const proto::JobRecord& record = entry.job.record;
    const bool may_have_process = !entry.job.IsDetached() || record.epoch() != 0;
    if (pool_.has_recent_stall && may_have_process) return;
    if (entry.job.IsDetached() && !record.has_ending_state() && !pool_.has_recent_stall) {
      if (auto reason = FindFailureReason(record)) return FailJob(entry, *std::move(reason));
    }
    if (now_ < entry.change_time + GetRetryDelay(record)) return;
    if (record.has_ending_state() && !record.process_credentials().empty()) {
      // Only the lost submitting host may accept controllers, as the login host of Slurm does.
      if (!entry.job.IsDetached() && pool_.hosts.empty() && !refusing_hosts_.empty()) {
        return AddAction(JobAction::kSkipCleanup, entry, /*host_name=*/"");
      }
      return StartController(entry);
    }
    if (entry.job.IsDetached()) {
      // A job that has run keeps its turn.
      if (record.summary().state() == proto::JobSummary::RUNNING || HasQueueTimeoutExpired(record))
        return StartController(entry);
      users_[entry.owner_uid].queue.push_back(&entry);
    } else if (!entry.has_abandoned_fork && !record.summary().fork_id().empty()) {
      if (!record.has_ending_state() && now_ < entry.change_time + kForkAbandonmentDelay) return;
      entry.has_abandoned_fork = true;
      AddAction(JobAction::kAbandonFork, entry, record.controller_host_name());
    } else if (record.has_ending_state() || now_ >= entry.change_time + kSubmitterLossTimeout) {
      AddAction(JobAction::kEndLostJob, entry, record.controller_host_name());
    }
  }

  // The user whose jobs have the fewest cores is next.
  void AdmitQueuedJobs() {
    for (auto& [uid, user] : users_) {
      std::ranges::stable_sort(user.queue, std::greater(),
                               [](const Entry* entry) { return GetPriority(entry->job); });
    }
    while (true) {
      std::erase_if(users_, [](const auto& item) { return item.second.queue.empty(); });
      if (users_.empty()) return;
      AdmitNextJob(std::ranges::min_element(users_, {}, [](const auto& item) {
                     return std::tie(item.second.core_count,
                                     item.second.queue.front()->job.GetJobId());
                   })->second);
    }
  }

  // Whether `job` is the first of `user` that waits for the hosts of its --clone-hosts.
  static bool IsFirstForItsHosts(const User& user, const StoredJob& job) {
    size_t preceding_count = 0;
    for (const StoredJob* other : user.waiting_jobs) {
      if (!Precedes(*other, job)) continue;
      if (other->record.demand().clone_hosts() == job.record.demand().clone_hosts()) return false;
      ++preceding_count;
    }
    return preceding_count < kMaxControllersWithoutCapacity;
  }

  void AdmitNextJob(User& user) {
    Entry& entry = *user.queue.front();
    user.queue.pop_front();
    if (user.blocked_demands.contains(entry.demand_hash)) return;
    const auto has_no_lower_priority = [&](const StoredJob* other) {
      return GetPriority(*other) >= GetPriority(entry.job);
    };
    if (std::ranges::count_if(user.waiting_jobs, has_no_lower_priority) >= kMaxWaitingControllers) {
      return user.queue.clear();
    }
    const proto::JobRecord& record = entry.job.record;
    const bool has_usable_host = !ListUsableHosts(record).empty();
    // The fork of a job that no idle host could hold fails, and names the cause.
    const bool can_start = has_usable_host && (!ListFreeHosts(record, pool_.usage).empty() ||
                                               ListFreeHosts(record, {}).empty());
    if (!can_start) user.blocked_demands.insert(entry.demand_hash);
    if (can_start || (has_usable_host && IsFirstForItsHosts(user, entry.job))) {
      StartController(entry);
    }
  }

  JobScheduler& scheduler_;
  PoolSnapshot pool_;  // Its usage includes the clones that started controllers will request.
  const TimePoint now_;
  std::map<std::string, HostList> usable_hosts_;     // By host list.
  std::map<std::string, size_t> controller_counts_;  // By host name.
  std::vector<proto::HostRecord> refusing_hosts_;    // They are not in pool_.
  std::map<uid_t, User> users_;
  std::vector<JobAction> actions_;
};

void JobScheduler::PutJob(proto::JobRecord record, int64_t revision, TimePoint now) {
  Entry& entry = jobs_[record.summary().job_id()];
  entry = {.job = {std::move(record), revision, entry.job.has_controller}, .change_time = now};
  entry.owner_uid = GetJobOwner(entry.job.GetJobId());
  entry.demand_hash = HashStably(entry.job.record.demand().SerializeAsString());
}

void JobScheduler::SetController(const std::string& job_id, bool has_controller, TimePoint now) {
  const auto item = jobs_.find(job_id);
  if (item == jobs_.end()) return;
  item->second.job.has_controller = has_controller;
  item->second.change_time = now;
}

JobCounts JobScheduler::CountJobs(int64_t now_unix_us) const {
  JobCounts counts;
  for (const auto& [job_id, entry] : jobs_) {
    const proto::JobSummary& summary = entry.job.record.summary();
    if (summary.state() != proto::JobSummary::QUEUED) continue;
    ++counts.queued_count;
    counts.longest_wait_us =
        std::max(counts.longest_wait_us, now_unix_us - summary.submitted_unix_us());
  }
  counts.running_count = jobs_.size() - counts.queued_count;
  return counts;
}

bool JobScheduler::HasJobWithoutController() const {
  return std::ranges::any_of(jobs_,
                             [](const auto& item) { return !item.second.job.has_controller; });
}

std::vector<JobAction> JobScheduler::Poll(PoolSnapshot pool, TimePoint now) {
  std::erase_if(host_retry_times_, [now](const auto& item) { return item.second <= now; });
  return Pass(*this, std::move(pool), now).SelectActions();
}

void JobScheduler::HandleFailure(const JobAction& action, TimePoint now) {
  const bool is_first_host_failure =
      action.kind == JobAction::kStartController &&
      host_retry_times_.insert_or_assign(action.host_name, now + kHostRetryDelay).second;
  const auto item = jobs_.find(action.job_id);
  if (item == jobs_.end() || item->second.job.revision != action.revision) return;
  if (action.kind == JobAction::kAbandonFork) item->second.has_abandoned_fork = false;
  if (is_first_host_failure) item->second.retry_time = now;
}

}  // namespace flockfork
