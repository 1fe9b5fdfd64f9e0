#include "admin/host_listing.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "admin/host_replicas.h"
#include "base/parallel.h"
#include "job_service/records/job_store.h"
#include "maintenance/host_context.h"
#include "proto/control.grpc.pb.h"
#include "rpc/status.h"
#include "store/fork_catalog.h"
#include "store/host_catalog.h"
#include "store/image_catalog.h"
#include "store/parent_catalog.h"

namespace flockfork {
namespace {

constexpr Duration kDrainCallTimeout = 1s;
constexpr size_t kConcurrentCallCount = 16;

struct HostLoad {
  uint32_t clone_count = 0;
  std::set<std::string> served_fork_ids;
};

// The result is keyed by incarnation.
absl::flat_hash_map<uint64_t, HostLoad> CountLoad(const std::vector<ForkState>& forks) {
  absl::flat_hash_map<uint64_t, HostLoad> loads;
  for (const ForkState& fork : forks) {
    std::set<uint64_t> servers = {fork.record.coordinator().incarnation()};
    for (const auto& server : fork.record.memory_servers()) servers.insert(server.incarnation());
    for (const uint64_t incarnation : servers) {
      loads[incarnation].served_fork_ids.insert(fork.record.fork_id());
    }
    for (size_t clone_id = 1; clone_id < fork.members.size(); ++clone_id) {
      const proto::MemberRecord& clone = fork.members[clone_id];
      if (clone.state() != proto::MemberRecord::FAILED && !clone.has_exited()) {
        ++loads[clone.host().incarnation()].clone_count;
      }
    }
  }
  return loads;
}

// Returns the pinned images that get files from `host`, and that no parent has any more or has
// ever had. Only jobs use them. A detached parent never ends, so `drain` only names it.
absl::StatusOr<std::set<std::string>> ListUnnamedImages(EtcdClient& etcd,
                                                        const proto::HostReference& host) {
  FF_ASSIGN_OR_RETURN(const auto images, ImageCatalog(etcd).ListEntries(GetEtcdDeadline()));
  std::set<std::string> image_ids;
  for (const ImageCatalog::Entry& image : images) {
    if (image.is_pinned && (image.record.origin_host_name() == host.name() ||
                            image.record.origin_address() == host.address())) {
      image_ids.insert(image.record.image_id());
    }
  }
  FF_ASSIGN_OR_RETURN(const auto parents, ParentCatalog(etcd).ListRecords(
                                              /*owner_uid=*/std::nullopt, GetEtcdDeadline()));
  for (const proto::ParentRecord& parent : parents) image_ids.erase(parent.image_id());
  return image_ids;
}

// An attached job that has run needs its host even while it has no fork, as after the expiry of
// the host's lease. A job with a stored image reads files from the host that stored it. An image
// that no job or fork uses yet counts as the job that its submitter is about to create.
absl::StatusOr<size_t> CountDependentJobs(EtcdClient& etcd, const proto::HostReference& host,
                                          const std::vector<ForkState>& forks) {
  FF_ASSIGN_OR_RETURN(const auto entries,
                      ReadAllEntries(etcd, kJobRecordPrefix, GetEtcdDeadline()));
  FF_ASSIGN_OR_RETURN(const auto image_ids, ListUnnamedImages(etcd, host));
  std::set<std::string> fork_ids;
  std::set<std::string> unused_image_ids = image_ids;
  for (const ForkState& fork : forks) {
    unused_image_ids.erase(fork.record.stored_image_id());
    if (image_ids.contains(fork.record.stored_image_id())) fork_ids.insert(fork.record.fork_id());
  }
  const auto is_dependent = [&](const proto::JobRecord& job) {
    if (job.has_ending_state()) return false;
    if (job.summary().is_detached()) return image_ids.contains(job.image_id());
    const std::string& fork_id = job.summary().fork_id();
    return fork_ids.contains(fork_id) ||
           (!fork_id.empty() && job.controller_host_name() == host.name());
  };
  size_t job_count = 0;
  for (const etcd::KeyValue& entry : entries) {
    const auto job = DecodeRecord<proto::JobRecord>(entry);
    if (!job.ok()) continue;
    unused_image_ids.erase(job->image_id());
    if (is_dependent(*job)) ++job_count;
  }
  return job_count + unused_image_ids.size();
}

// Returns the replies of the draining hosts that are up, by host name. One that does not answer can
// have a task queue or a reservation, and so must not look drained.
absl::flat_hash_map<std::string, proto::AnnounceDrainReply> AnnounceDrains(
    ChannelPool& channels, std::vector<KnownHost> hosts) {
  std::erase_if(hosts,
                [](const KnownHost& host) { return !host.is_up || !host.record.is_draining(); });
  std::vector<proto::AnnounceDrainReply> replies(hosts.size());
  const TimePoint deadline = Clock::now() + kDrainCallTimeout;
  RunInParallel(hosts.size(), kConcurrentCallCount, [&](size_t index) {
    grpc::ClientContext call;
    SetDeadline(call, deadline);
    proto::Control::Stub stub(channels.GetChannel(hosts[index].record.host()));
    const grpc::Status status = stub.AnnounceDrain(&call, {}, &replies[index]);
    // A daemon before 0.5 lacks the call.
    if (!status.ok() && status.error_code() != grpc::UNIMPLEMENTED)
      replies[index].set_task_queue_count(1);
  });
  absl::flat_hash_map<std::string, proto::AnnounceDrainReply> replies_by_name;
  for (size_t index = 0; index < hosts.size(); ++index) {
    replies_by_name[hosts[index].record.host().name()] = replies[index];
  }
  return replies_by_name;
}

}  // namespace

absl::StatusOr<std::vector<proto::HostStatus>> DescribeHosts(EtcdClient& etcd,
                                                             ChannelPool& channels) {
  ForkCatalog catalog(etcd);
  FF_ASSIGN_OR_RETURN(auto known_hosts, HostCatalog(etcd).ListHosts(GetEtcdDeadline()));
  auto replies = AnnounceDrains(channels, known_hosts);
  FF_ASSIGN_OR_RETURN(const auto forks, catalog.ReadActiveForks(GetEtcdDeadline()));
  auto loads = CountLoad(forks);
  std::vector<proto::HostStatus> hosts;
  for (KnownHost& known_host : known_hosts) {
    const proto::HostReference& reference = known_host.record.host();
    proto::HostStatus& host = hosts.emplace_back();
    host.set_is_up(known_host.is_up);
    // Also without a lease: the host's clones run until the ledger shows their end.
    host.set_clone_count(std::max(loads[reference.incarnation()].clone_count,
                                  replies[reference.name()].clone_count()));
    for (const std::string& fork_id : replies[reference.name()].unread_fork_ids()) {
      const auto has_id = [&](const ForkState& fork) { return fork.record.fork_id() == fork_id; };
      if (std::ranges::none_of(forks, has_id)) host.add_unread_fork_ids(fork_id);
      loads[reference.incarnation()].served_fork_ids.insert(fork_id);
    }
    host.set_served_fork_count(
        std::max<size_t>(loads[reference.incarnation()].served_fork_ids.size(),
                         replies[reference.name()].task_queue_count()));
    if (known_host.record.is_draining()) {
      FF_ASSIGN_OR_RETURN(const size_t replica_count, CountHostReplicas(etcd, reference.name()));
      host.set_replica_count(replica_count + replies[reference.name()].job_file_count());
      if (host.is_up() && host.served_fork_count() == 0) {
        FF_ASSIGN_OR_RETURN(const size_t job_count, CountDependentJobs(etcd, reference, forks));
        host.set_served_fork_count(job_count);
      }
    }
    *host.mutable_record() = std::move(known_host.record);
  }
  return hosts;
}

}  // namespace flockfork
