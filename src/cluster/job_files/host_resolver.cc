#include "cluster/job_files/host_resolver.h"

#include "base/thread_start.h"
#include "cluster/host/fork_table.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

constexpr Duration kRefreshInterval = 1s;

}  // namespace

absl::StatusOr<proto::HostReference> HostResolver::FindHost(const std::string& name,
                                                            TimePoint deadline) {
  if (auto host = FindCachedHost(name)) return *std::move(host);
  AddHostsOfForks();
  if (auto host = FindCachedHost(name)) return *std::move(host);
  FF_ASSIGN_OR_RETURN(const auto records, directory_.GetLiveHosts(deadline));
  for (const proto::HostRecord& record : records) AddHost(record.host());
  if (auto host = FindCachedHost(name)) return *std::move(host);
  return absl::UnavailableError("the host is down");
}

void HostResolver::RefreshHost(const std::string& name) {
  const absl::MutexLock lock(&mutex_);
  if (Clock::now() < next_refresh_time_) return;
  if (refresh_.valid() && refresh_.wait_for(0s) != std::future_status::ready) return;
  next_refresh_time_ = Clock::now() + kRefreshInterval;
  const auto read_address = [this, name, deadline = next_refresh_time_] {
    if (auto host = directory_.FindKnownHost(name, deadline); host.ok()) AddHost(*std::move(host));
  };
  std::future<void> refresh;
  TryStartThread([&] { refresh = std::async(std::launch::async, read_address); }).IgnoreError();
  refresh_ = std::move(refresh);
}

std::optional<proto::HostReference> HostResolver::FindCachedHost(const std::string& name) {
  const absl::MutexLock lock(&mutex_);
  const auto entry = hosts_.find(name);
  return entry != hosts_.end() ? std::optional(entry->second) : std::nullopt;
}

void HostResolver::AddHost(proto::HostReference host) {
  host.clear_incarnation();
  const absl::MutexLock lock(&mutex_);
  hosts_[host.name()] = host;
}

void HostResolver::AddHostsOfForks() {
  for (const std::shared_ptr<ForkParticipant>& participant : table_.ListForks()) {
    const SharedForkState state = participant->GetForkState();
    AddHost(state->record.parent_host());
    AddHost(state->record.task_queue_host());
    for (const proto::HostReference& host : state->record.clone_hosts()) AddHost(host);
    for (const proto::MemberRecord& member : state->members) AddHost(member.host());
  }
}

}  // namespace flockfork
