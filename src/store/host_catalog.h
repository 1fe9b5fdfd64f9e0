#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// By draining host: the hosts that have copies of its job files. Only a hint for readers.
inline constexpr char kSuccessorPrefix[] = "/flockfork/successors/";

// `value` is that of a key with kSuccessorPrefix.
std::vector<std::string> DecodeSuccessors(const std::string& value);

struct KnownHost {
  proto::HostRecord record;  // Of the last run if the host is down.
  bool is_up = false;
};

// Every host that has ever registered, and the keys of the pool as a whole. Reads are linearizable.
// Thread-safe.
class HostCatalog {
 public:
  explicit HostCatalog(EtcdClient& etcd) : etcd_(etcd) {}

  // Returns FailedPrecondition if the pool has another format version. The first caller sets it.
  absl::Status CheckFormatVersion(TimePoint deadline);

  // Records for 10 minutes that this incarnation of `host` ends by an orderly shutdown.
  absl::Status RecordShutdown(const proto::HostReference& host, TimePoint deadline);

  // Lists the host under `lease_id`, with the is_draining flag of its previous run.
  absl::Status PublishHost(proto::HostRecord record, int64_t lease_id, TimePoint deadline);

  // Sorted by name.
  absl::StatusOr<std::vector<KnownHost>> ListHosts(TimePoint deadline);
  // Returns the host's last run, whether or not it holds a lease.
  absl::StatusOr<proto::HostReference> FindHost(const std::string& host_name, TimePoint deadline);
  absl::StatusOr<int64_t> CountLiveHosts(TimePoint deadline);
  absl::StatusOr<bool> IsDraining(const std::string& host_name, TimePoint deadline);
  // Returns a comparison that fails once a drain of the host has started, or Aborted if one has.
  absl::StatusOr<etcd::Comparison> RequireNoDrain(const std::string& host_name, TimePoint deadline);
  // Works whether the host is up or down. A change also deletes the host's list of successors.
  absl::Status SetDraining(const std::string& host_name, bool is_draining, TimePoint deadline);

  // See kSuccessorPrefix.
  absl::StatusOr<std::vector<std::string>> ReadSuccessors(const std::string& host_name,
                                                          TimePoint deadline);
  // Returns Aborted unless `host_name` is draining. The entry outlasts ForgetHost.
  absl::Status SetSuccessors(const std::string& host_name,
                             const std::vector<std::string>& successor_names, TimePoint deadline);
  // Removes a host that is down from the listing.
  absl::Status ForgetHost(const std::string& host_name, TimePoint deadline);

  // Returns true if the janitor key is held under `lease_id`, taking it if it is free.
  absl::StatusOr<bool> ClaimJanitorRole(const std::string& host_name, int64_t lease_id,
                                        TimePoint deadline);
  // Deletes that key if it is held under `lease_id`.
  absl::Status ResignJanitorRole(int64_t lease_id, TimePoint deadline);

 private:
  struct HostEntries;
  absl::StatusOr<HostEntries> ReadHost(const std::string& host_name, TimePoint deadline);

  EtcdClient& etcd_;
};

}  // namespace flockfork
