#pragma once

#include <map>
#include <set>
#include <stop_token>

#include "job_service/history/replicated_files.h"

namespace flockfork {

// A duty of the pool's janitor. Replaces the replicas of ReplicatedFiles that are missing or
// corrupt, or whose hosts are down or draining. It verifies each host's replicas in rotation, and
// all of them after a restart of its daemon or the loss of one.
class FileRepair {
 public:
  static constexpr Duration kHostDownTimeout = 5s;
  // Between two verifications on one host.
  static constexpr Duration kScrubInterval = 5s;

  explicit FileRepair(const HostContext& context) : context_(context), files_(context) {}

  // Call periodically: kHostDownTimeout counts from the first pass that saw a host down.
  absl::Status RunPass(TimePoint now, const std::stop_token& stop_token);

 private:
  struct HostState {
    TimePoint loss_time = TimePoint::max();  // Set while it is down.
    TimePoint next_scrub_time;
    std::string last_scrubbed_name;
    bool has_lost_replica = false;  // The next pass verifies all of its replicas.
  };
  struct Pass {
    TimePoint now;
    std::map<std::string, proto::HostRecord> live_hosts;
    std::set<std::string> suspect_host_names;  // All of their replicas are verified.
    std::set<std::string> silent_host_names;   // None of theirs is, after a failed call.
  };
  enum class ReplicaState { kUsable, kLeaving, kLost };

  // Updates the incarnation of `replica` if it verifies that.
  ReplicaState CheckReplica(Pass& pass, const proto::ReplicatedFile& file,
                            proto::ReplicatedFile::Replica& replica);
  absl::Status RepairFile(Pass& pass, const etcd::KeyValue& entry);

  const HostContext& context_;
  const ReplicatedFiles files_;
  std::map<std::string, HostState> hosts_;  // By name.
};

}  // namespace flockfork
