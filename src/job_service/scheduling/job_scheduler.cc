#include "job_service/scheduling/job_scheduler.h"

#include <algorithm>
#include <deque>
#include <set>

#include "cluster/placement/placement.h"
#include "protocol/job_id.h"

namespace flockfork {
namespace {

constexpr Duration kHostRetryDelay = 5s;
constexpr Duration kAttemptDelay = 500ms;  // For each failed attempt after the first.
// Bounds a user's processes if the estimate of the room is wrong, as for an image of unknown size.
constexpr size_t kMaxWaitingControllers = 8;

CloneDemand GetJobCloneDemand(const proto::JobRecord& record) {
  return {.core_count = record.demand().core_count(),
          .memory_bytes = record.demand().memory_bytes()};
}

uint64_t CountRequestedCores(const proto::JobRecord& record) {
  return uint64_t{record.demand().clone_count()} * std::max(record.demand().core_count(), 1U);
}

}  // namespace

// One call of Poll.
class JobScheduler::Pass {
 public:
  Pass(JobScheduler& scheduler, PoolSnapshot pool, TimePoint now)
      : scheduler_(scheduler), pool_(std::move(pool)), now_(now) {}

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
    size_t waiting_count = 0;  // Controllers without clones.
    std::deque<Entry*> queue;
    std::set<size_t> blocked_demands;
    Entry* first_blocked_entry = nullptr;
  };

  // The hosts that would admit the job's clones.
  const HostList& ListUsableHosts(const proto::JobRecord& record) {
    const auto [entry, is_new] = usable_hosts_.try_emplace(record.demand().clone_hosts());
    if (!is_new) return entry->second;
    const absl::StatusOr<HostNameSet> names = ExpandCloneHosts(entry->first);
    for (const proto::HostRecord& host : pool_.hosts) {
      if (names.ok() && !host.is_draining() && IsHostAllowed(*names, host.host().name()) &&
          CanHoldClone(GetHostCapacity(host), {}, {})) {
        entry->second.push_back(&host);
      }
    }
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
    ++user.waiting_count;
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
      return std::tuple(scheduler_.host_retry_times_.contains(name),
                        std::ranges::count(record.failed_host_names(), name),
                        !is_submitting_host(name), controller_counts_[name],
                        HashStably(entry.job.GetJobId() + name));
    };
    const std::string& host_name = std::ranges::min(hosts, {}, rank_host)->host().name();
    AddAction(JobAction::kStartController, entry, host_name);
    CountController(entry, host_name);
  }

  bool HasQueueTimeoutExpired(const proto::JobRecord& record) const {
    const auto timeout_ms = static_cast<int64_t>(record.demand().queue_timeout_ms());
    return timeout_ms > 0 &&
           pool_.now_unix_us / 1000 - record.summary().submitted_unix_us() / 1000 >= timeout_ms;
  }

  void RecoverOrEnqueue(Entry& entry) {
    const proto::JobRecord& record = entry.job.record;
    const bool may_have_process = !entry.job.IsDetached() || record.epoch() != 0;
    const uint32_t delay_count = std::max(record.failed_attempt_count(), 1U) - 1;
    if ((pool_.has_recent_stall && may_have_process) ||
        now_ < entry.change_time + delay_count * kAttemptDelay) {
      return;
    }
    if (record.has_ending_state() && !record.process_credentials().empty()) {
      return StartController(entry);
    }
    if (entry.job.IsDetached()) {
      // A job that has run keeps its turn. A controller reports the expiry of the queue timeout.
      if (record.summary().state() == proto::JobSummary::RUNNING || HasQueueTimeoutExpired(record))
        return StartController(entry);
      users_[entry.owner_uid].queue.push_back(&entry);
    } else if (!entry.has_abandoned_fork && !record.summary().fork_id().empty()) {
      entry.has_abandoned_fork = true;
      AddAction(JobAction::kAbandonFork, entry, record.controller_host_name());
    } else if (record.has_ending_state() || now_ >= entry.change_time + kSubmitterLossTimeout) {
      AddAction(JobAction::kEndLostJob, entry, record.controller_host_name());
    }
  }

  // The user whose jobs have the fewest cores is next.
  void AdmitQueuedJobs() {
    for (auto& [uid, user] : users_) {
      std::ranges::stable_sort(user.queue, std::greater(), [](const Entry* entry) {
        return entry->job.record.summary().priority();
      });
    }
    while (true) {
      std::erase_if(users_, [](const auto& item) {
        return item.second.queue.empty() || item.second.waiting_count >= kMaxWaitingControllers;
      });
      if (users_.empty()) return;
      AdmitNextJob(std::ranges::min_element(users_, {}, [](const auto& item) {
                     return std::tie(item.second.core_count,
                                     item.second.queue.front()->job.GetJobId());
                   })->second);
    }
  }

  void AdmitNextJob(User& user) {
    Entry& entry = *user.queue.front();
    user.queue.pop_front();
    if (user.blocked_demands.contains(entry.demand_hash)) return;
    const proto::JobRecord& record = entry.job.record;
    const bool has_usable_host = !ListUsableHosts(record).empty();
    // The fork of a job that no idle host could hold fails, and names the cause.
    const bool can_start = has_usable_host && (!ListFreeHosts(record, pool_.usage).empty() ||
                                               ListFreeHosts(record, {}).empty());
    if (!can_start) {
      user.blocked_demands.insert(entry.demand_hash);
      if (has_usable_host && user.first_blocked_entry == nullptr) user.first_blocked_entry = &entry;
    }
    // Queued forks and smaller jobs could take all room for ever. The queue of forks prevents that.
    if (user.first_blocked_entry != nullptr && user.waiting_count == 0 &&
        (can_start || pool_.has_queued_forks)) {
      StartController(*user.first_blocked_entry);
    }
    if (can_start) StartController(entry);
  }

  JobScheduler& scheduler_;
  PoolSnapshot pool_;  // Its usage includes the clones that started controllers will request.
  const TimePoint now_;
  std::map<std::string, HostList> usable_hosts_;     // By host list.
  std::map<std::string, size_t> controller_counts_;  // By host name.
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
