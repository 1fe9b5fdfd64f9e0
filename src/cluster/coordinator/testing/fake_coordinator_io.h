// A pool and a store in memory, whose operations finish when a test says so.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/status.h"
#include "cluster/coordinator/coordinator_io.h"

namespace flockfork {

inline proto::HostReference MakeTestHost(int index) {
  proto::HostReference host;
  host.set_name(absl::StrCat("host", index));
  host.set_incarnation(index);
  return host;
}

// host0 is the parent's host, the coordinator and the memory server. Clone N runs on hostN.
inline ForkState MakeCommittedState(int clone_count) {
  proto::ForkRecord record;
  record.set_phase(proto::ForkRecord::COMMITTED);
  record.set_epoch(1);
  record.set_max_attempts(3);
  *record.mutable_parent_host() = *record.mutable_coordinator() = MakeTestHost(0);
  *record.add_memory_servers() = MakeTestHost(0);
  record.add_complete_server_names("host0");
  for (int index = 1; index <= clone_count; ++index)
    *record.add_clone_hosts() = MakeTestHost(index);
  return MakeInitialState(record, /*revision=*/10);
}

class FakeCoordinatorIo final : public CoordinatorIo {
 public:
  using PollFunction = std::function<TimePoint(const ForkState&, TimePoint)>;

  // Advances the time by `duration`. Each operation finishes at once unless it is blocked, and
  // `poll` runs after each one, at the times that it returns, and at the end.
  void AdvanceTime(Duration duration, const PollFunction& poll) {
    const TimePoint end_time = now + duration;
    for (int poll_count = 0;; ++poll_count) {
      FF_CHECK(poll_count < 100'000);  // Otherwise an operation is repeated without a delay.
      const TimePoint poll_time = poll(state, now);
      if (FinishNextOperation()) continue;
      if (now == end_time) return;
      now = std::min(poll_time, end_time);
    }
  }

  size_t CountOperations(const std::string& name) const {
    return std::ranges::count(started_operations, name);
  }

  // These two change a record as another writer would.
  proto::ForkRecord& ChangeRecord() {
    state.record_revision = ++state.revision;
    return state.record;
  }
  proto::MemberRecord& ChangeMember(uint32_t member_id) {
    state.member_revisions[member_id] = ++state.revision;
    return state.members[member_id];
  }

  HostStatus GetHostStatus(const proto::HostReference& host, int64_t /*min_revision*/) override {
    return host_statuses[host.name()];
  }
  bool HasLease() const override { return true; }
  TimePoint GetLastElectionTime() const override { return last_election_time; }
  int64_t GetWallClockMicroseconds() const override { return 1; }

  void ReleaseClones(const proto::ReleaseCloneRequest& /*shared_request*/,
                     std::vector<ReleaseCall> calls, TimePoint deadline) override {
    release_batch_sizes.push_back(calls.size());
    for (ReleaseCall& call : calls) {
      last_releases[call.host.name()] = call.request;
      StartOperation("release " + call.host.name(), deadline, std::move(call.on_finish));
    }
  }
  void BypassForwarders() override { started_operations.emplace_back("bypass"); }
  void SendHeartbeat(const proto::HostReference& host, proto::HeartbeatRequest request,
                     TimePoint deadline, StatusCallback on_finish) override {
    last_updates[host.name()] = request.state_update();
    StartOperation("heartbeat " + host.name(), deadline, std::move(on_finish));
  }
  void PingHost(const proto::HostReference& host, TimePoint deadline,
                StatusCallback on_finish) override {
    StartOperation("ping " + host.name(), deadline, std::move(on_finish));
  }
  void PrepareStandby(const proto::HostReference& host, proto::PageGroup /*group*/,
                      TimePoint deadline, StatusCallback on_finish) override {
    StartOperation("prepare " + host.name(), deadline, std::move(on_finish));
  }

  void ReadTaskDemand(proto::ReadTaskDemandRequest request, TimePoint deadline,
                      Callback<proto::TaskDemand> on_finish) override {
    last_demand_request = request;
    StartOperation("demand", deadline, [=, this](const absl::Status&, TimePoint finish_time) {
      on_finish(task_demand, finish_time);
    });
  }
  void RequestHosts(const PlacementRequest& placement, uint32_t count,
                    uint32_t /*failed_start_count*/) override {
    started_operations.emplace_back("request hosts");
    requested_host_count = count;
    requested_placement = placement;
    grant.reset();
  }
  std::optional<proto::HostGrant> GetGrant() const override { return grant; }
  void SetWaitingRestart(const PlacementRequest* placement) override {
    has_waiting_restart = placement != nullptr;
  }
  void CheckForOtherWaiters(Callback<absl::StatusOr<bool>> on_finish) override {
    StartQuery("check waiters", on_finish, [this] { return has_other_waiters; });
  }

  uint32_t CountUsableHosts(const PlacementRequest& request) override {
    return ListCandidates(request).candidates.size();
  }
  void RankLiveHosts(PlacementRequest request,
                     Callback<absl::StatusOr<Placement>> on_finish) override {
    StartQuery<absl::StatusOr<Placement>>("rank", on_finish,
                                          [=, this] { return ListCandidates(request); });
  }
  void StartRestart(RestartRequest request, Callback<absl::StatusOr<HostList>> on_finish) override {
    last_restart = request;
    StartQuery("restart", on_finish, [=, this]() -> absl::StatusOr<HostList> {
      HostList hosts;
      for (const Candidate& candidate : ListCandidates(request.placement).candidates) {
        if (hosts.size() < request.clone_count) hosts.push_back(candidate.host);
      }
      if (hosts.empty()) return absl::ResourceExhaustedError("the pool is full");
      return hosts;
    });
  }
  void FinishRestart(HostList unused_hosts) override {
    for (const auto& host : unused_hosts) started_operations.push_back("cancel " + host.name());
  }

  void WriteMember(const ForkState& known, MemberWrite write, StatusCallback on_finish) override {
    StartQuery("write member", on_finish, [=, this] {
      if (known.record_revision != state.record_revision ||
          known.member_revisions[write.member_id] != state.member_revisions[write.member_id]) {
        return absl::AbortedError("the member's revision has changed");
      }
      ChangeMember(write.member_id) = write.member;
      return absl::OkStatus();
    });
  }
  void WriteRecord(const ForkState& known, proto::ForkRecord record,
                   StatusCallback on_finish) override {
    StartQuery("write record", on_finish, [=, this] {
      if (known.record_revision != state.record_revision) {
        return absl::AbortedError("record_revision has changed");
      }
      state.has_coordinator |= record.epoch() > state.record.epoch();
      ChangeRecord() = record;
      const ForkState initial = MakeInitialState(record, state.revision);
      state.members.insert(state.members.end(), initial.members.begin() + std::ssize(state.members),
                           initial.members.end());
      state.member_revisions.resize(state.members.size());
      return absl::OkStatus();
    });
  }
  void WriteOccupiedHosts(const ForkState& /*known*/, std::vector<std::string> host_names,
                          StatusCallback on_finish) override {
    StartQuery("write occupied hosts", on_finish, [=, this] {
      occupied_host_names = host_names;
      return absl::OkStatus();
    });
  }
  void WriteTakeover(const ForkState& known, proto::ForkRecord record,
                     StatusCallback on_finish) override {
    WriteRecord(known, std::move(record), std::move(on_finish));
  }

  // Inputs. Operations have names such as "heartbeat host1", "restart" and "write member".
  TimePoint now = TimePoint() + 1h;
  ForkState state = MakeCommittedState(/*clone_count=*/2);
  int host_count = 6;
  std::map<std::string, HostStatus> host_statuses;  // kUp by default.
  TimePoint last_election_time = TimePoint::min();
  std::set<std::string> blocked_operations;  // They fail at their deadlines.
  std::map<std::string, absl::Status> operation_errors;
  proto::TaskDemand task_demand;
  std::optional<proto::HostGrant> grant;
  bool has_other_waiters = false;

  // Outputs. The maps are keyed by host name.
  std::vector<std::string> started_operations;
  std::vector<size_t> release_batch_sizes;
  std::map<std::string, proto::ReleaseCloneRequest> last_releases;
  std::map<std::string, proto::ForkStateUpdate> last_updates;
  RestartRequest last_restart;
  proto::ReadTaskDemandRequest last_demand_request;
  uint32_t requested_host_count = 0;
  PlacementRequest requested_placement;
  bool has_waiting_restart = false;
  std::vector<std::string> occupied_host_names;

 private:
  struct Operation {
    std::string name;
    TimePoint deadline;
    StatusCallback on_finish;
  };

  void StartOperation(const std::string& name, TimePoint deadline, StatusCallback on_finish) {
    started_operations.push_back(name);
    operations_.push_back({name, deadline, std::move(on_finish)});
  }

  // An operation that returns the result of `run`, unless it fails first.
  template <typename Result>
  void StartQuery(const std::string& name, const Callback<Result>& on_finish,
                  const std::type_identity_t<std::function<Result()>>& run) {
    StartOperation(name, now + 3s, [=](const absl::Status& status, TimePoint finish_time) {
      on_finish(status.ok() ? run() : Result(status), finish_time);
    });
  }

  bool FinishNextOperation() {
    const auto entry = std::ranges::find_if(operations_, [this](const Operation& operation) {
      return !blocked_operations.contains(operation.name) || now >= operation.deadline;
    });
    if (entry == operations_.end()) return false;
    const Operation operation = std::move(*entry);
    operations_.erase(entry);
    operation.on_finish(now >= operation.deadline ? absl::DeadlineExceededError("timeout")
                                                  : operation_errors[operation.name],
                        now);
    return true;
  }

  Placement ListCandidates(const PlacementRequest& request) {
    Placement placement;
    for (int index = 0; index < host_count; ++index) {
      const proto::HostReference host = MakeTestHost(index);
      if (host_statuses[host.name()] == HostStatus::kUp &&
          !request.excluded_hosts.contains(host.name())) {
        placement.candidates.push_back({host, request.last_resort_hosts.contains(host.name())});
      }
    }
    std::ranges::stable_sort(placement.candidates, {}, &Candidate::is_last_resort);
    return placement;
  }

  std::deque<Operation> operations_;
};

}  // namespace flockfork
