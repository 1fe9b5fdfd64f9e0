#include "images/image_repair.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/random.h"
#include "maintenance/replica_repair.h"
#include "results/result_service.h"

namespace flockfork {
namespace {

using MoveReason = ReplicaPlacement::MoveReason;

constexpr int kConcurrentMoveCount = 8;
// A host whose daemon has restarted is probed at once.
constexpr Duration kProbeInterval = 10s;

// Lists `target`, and has the host that is not listed afterwards delete its copy of `part`.
absl::Status FinishMove(const ClusterContext& context, const proto::ResultReference& part,
                        const std::string& host_name, const MoveTarget& target) {
  absl::Status status = ReplacePartHost(context, part, host_name, target);
  const auto unlisted_host =
      context.hosts.FindLiveHost(status.ok() ? host_name : target.host_name, GetEtcdDeadline());
  if (unlisted_host.ok()) RequestAudit(context, *unlisted_host, part.key().fork_id());
  return status;
}

absl::Status MoveToPreferredHost(const ClusterContext& context,
                                 const proto::StoredImageRecord& record,
                                 const proto::ResultReference& part, const std::string& host_name,
                                 const std::stop_token& stop_token) {
  const auto hosts = ListPreferredHosts(context, record, part.record());
  if (hosts.empty()) return absl::UnavailableError("no host of the image file is ready");
  FF_RETURN_IF_ERROR(context.results.GetReplicaClient().CopyReplica(hosts[0], part, stop_token));
  return FinishMove(context, part, host_name, {.host_name = hosts[0].name()});
}

// Adds a replica if `host_name` is empty.
absl::Status MoveReplica(const ClusterContext& context, const proto::StoredImageRecord& record,
                         const proto::ResultReference& part, const std::string& host_name,
                         MoveReason reason, const std::stop_token& stop_token) {
  if (MoveToPreferredHost(context, record, part, host_name, stop_token).ok()) {
    return absl::OkStatus();
  }
  const auto is_missing = [&](const std::string& name) {
    return absl::IsDataLoss(ProbeReplica(context, part, name));
  };
  const absl::StatusOr<MoveTarget> target =
      ReplicaPlacement(context.forks.GetEtcdClient(), context.results.GetReplicaClient(),
                       stop_token)
          .CopyToTarget(part, host_name, reason);
  // An image that no host has any more must not keep a drain waiting.
  if (target.ok() || (reason == MoveReason::kDrain &&
                      std::ranges::all_of(part.record().replica_hosts(), is_missing))) {
    return FinishMove(context, part, host_name, target.value_or(MoveTarget{.has_copy = false}));
  }
  return AddContext(target.status(), absl::StrCat("image_id=", record.image_id(),
                                                  " cannot move the replica on ", host_name));
}

}  // namespace

absl::Status ImageRepair::RunPass(const std::stop_token& stop_token) {
  absl::Status status;
  int move_count = 0;
  for (auto& [image_id, image] : images_) {
    if (!image.move.valid()) continue;
    if (image.move.wait_for(0s) == std::future_status::ready) {
      const absl::Status move_status = image.move.get();
      image.failure_count = move_status.ok() ? 0 : image.failure_count + 1;
      status.Update(move_status);
    }
    if (image.move.valid()) ++move_count;
  }
  FF_ASSIGN_OR_RETURN(auto entries, GetImageCatalog(context_).ListEntries(GetEtcdDeadline()));
  std::set<std::string> image_ids;
  for (const ImageCatalog::Entry& entry : entries) image_ids.insert(entry.record.image_id());
  std::erase_if(images_, [&](const auto& image) {
    return !image_ids.contains(image.first) && !image.second.move.valid();
  });
  if (entries.empty()) return status;

  FF_ASSIGN_OR_RETURN(const auto records, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  LiveHosts hosts;
  for (const proto::HostRecord& record : records) hosts[record.host().name()] = record;
  // Images whose moves always fail must not exclude the others.
  std::ranges::shuffle(entries, std::minstd_rand(GenerateRandom<uint32_t>()));
  for (const ImageCatalog::Entry& entry : entries) {
    if (stop_token.stop_requested()) break;
    ImageState& image = images_[entry.record.image_id()];
    if (!entry.is_pinned) {
      status.Update(DeleteImageIfUnpinned(context_, entry.record.image_id()));
    } else if (!image.move.valid() && move_count < kConcurrentMoveCount) {
      StartMoveIfDue(entry, hosts, image, stop_token);
      if (image.move.valid()) ++move_count;
    }
  }
  return status;
}

void ImageRepair::StartMoveIfDue(const ImageCatalog::Entry& entry, const LiveHosts& hosts,
                                 ImageState& image, const std::stop_token& stop_token) {
  std::vector<std::function<absl::Status()>> due_moves;
  for (const MoveReason reason : {MoveReason::kLoss, MoveReason::kDrain}) {
    for (const proto::ResultReference& part : ListParts(entry.record)) {
      for (const std::string& name : part.record().replica_hosts()) {
        if (reason == MoveReason::kLoss
                ? IsReplicaLost(part, name, hosts, image.replicas[{part.key().clone_id(), name}])
                : hosts.contains(name) && hosts.at(name).is_draining()) {
          due_moves.emplace_back(std::bind_front(MoveReplica, std::cref(context_), entry.record,
                                                 part, name, reason, stop_token));
        }
      }
    }
  }
  for (const proto::ResultReference& part : ListParts(entry.record)) {
    if (part.record().replica_hosts_size() == 1) {
      due_moves.emplace_back(std::bind_front(MoveReplica, std::cref(context_), entry.record, part,
                                             /*host_name=*/"", MoveReason::kLoss, stop_token));
    }
    for (const std::string& name : part.record().replica_hosts()) {
      if (!HasReplicaOn(entry.record.parts(0), name) &&
          !ListPreferredHosts(context_, entry.record, part.record()).empty()) {
        due_moves.emplace_back(std::bind_front(MoveToPreferredHost, std::cref(context_),
                                               entry.record, part, name, stop_token));
      }
    }
  }
  if (due_moves.empty()) return;
  // A move that always fails must not exclude the image's other moves.
  image.move = std::async(std::launch::async, due_moves[image.failure_count % due_moves.size()]);
}

bool ImageRepair::IsReplicaLost(const proto::ResultReference& part, const std::string& host_name,
                                const LiveHosts& hosts, ReplicaState& replica) const {
  const TimePoint now = Clock::now();
  if (!hosts.contains(host_name)) {
    replica.loss_time = std::min(replica.loss_time, now + ReplicaRepair::kDownTimeout);
    return now >= replica.loss_time;
  }
  replica.loss_time = TimePoint::max();
  const uint64_t incarnation = hosts.at(host_name).host().incarnation();
  if (incarnation == replica.probed_incarnation && now < replica.next_probe_time) return false;
  const absl::Status status = ProbeReplica(context_, part, host_name);
  if (status.ok()) replica = {TimePoint::max(), incarnation, now + kProbeInterval};
  return absl::IsDataLoss(status);
}

}  // namespace flockfork
