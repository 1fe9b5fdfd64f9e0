// Exchanges MemberReports among the members, whether or not etcd runs.
#pragma once

#include <absl/synchronization/mutex.h>

#include "etcd_member/etcd_cluster.h"
#include "etcd_member/member_files.h"
#include "etcd_member/member_https.h"

namespace flockfork {

class MemberReporter {
 public:
  // The first two arguments must outlive the object.
  MemberReporter(const EtcdCluster& cluster, const MemberFiles& files, UniqueFd listener)
      : cluster_(cluster), files_(files), listener_(std::move(listener)) {}

  void PublishReport(MemberReport report);
  // Serves the published report and the member's snapshot from now on.
  absl::Status StartServer();
  // Returns the reports in the order of the cluster's members. Fails unless every member answers.
  absl::StatusOr<std::vector<MemberReport>> FetchReports() const;
  absl::StatusOr<std::string> FetchSnapshot(size_t member_index) const;

  // Forks a child that follows etcd's log until this process exits. It keeps `report` up to date,
  // and records the log as current once it has reached `required_entry`.
  absl::Status StartLogMonitor(MemberReport report, LogPosition required_entry);

 private:
  absl::StatusOr<std::string> GetBody(const std::string& path);

  const EtcdCluster& cluster_;
  const MemberFiles& files_;
  const UniqueFd listener_;
  absl::Mutex mutex_;
  MemberReport report_ ABSL_GUARDED_BY(mutex_);
  std::jthread server_thread_;
};

}  // namespace flockfork
