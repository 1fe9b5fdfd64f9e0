#include "daemon/host_drainer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/thread_start.h"
#include "cluster/placement/live_placement.h"
#include "cluster/resources/admission.h"
#include "store/host_catalog.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

// A third of a cloud's notice of 30 s. The finished files are copied meanwhile.
constexpr Duration kGracePeriod = 10s;
constexpr Duration kPassInterval = 250ms;

}  // namespace

void HostDrainer::HandleAnnouncement(proto::AnnounceDrainReply& reply) {
  reply.set_task_queue_count(tasks_.CountUsedQueues());
  reply.set_job_file_count(handover_.CountRemainingFiles());
  const bool has_work =
      reply.clone_count() + reply.job_file_count() > 0 || tasks_.HasPreemptedClone();
  if (!has_work || has_thread_.exchange(true)) return;
  const auto start_thread = [this] { std::thread(&HostDrainer::VacateHost, this).detach(); };
  if (!TryStartThread(start_thread).ok()) has_thread_ = false;
}

void HostDrainer::VacateHost() {
  HostCatalog catalog(context_.forks.GetEtcdClient());
  for (;; std::this_thread::sleep_for(kPassInterval)) {
    const auto is_draining = catalog.IsDraining(context_.this_host.name(), GetStoreDeadline());
    if (!is_draining.ok()) continue;
    const bool has_clones =
        context_.admission.GetUsage().clone_count > 0 || tasks_.HasPreemptedClone();
    if (!*is_draining || (!has_clones && handover_.CountRemainingFiles() == 0)) break;
    SuspendClones();
    if (const absl::Status status = handover_.CopyFiles(); !status.ok()) {
      spdlog::warn("{}", std::string(status.message()));
    }
  }
  has_thread_ = false;
}

void HostDrainer::SuspendClones() {
  auto hosts = context_.hosts.GetLiveHosts(GetStoreDeadline());
  if (!hosts.ok()) return;
  const auto own_record = std::ranges::find(
      *hosts, context_.this_host.name(), [](const auto& record) { return record.host().name(); });
  if (own_record == hosts->end() || !own_record->is_draining()) return;
  for (const std::shared_ptr<ForkParticipant>& participant : table_.ListForks()) {
    const SharedForkState state = participant->GetForkState();
    if (!state->record.is_preemptible()) continue;
    PlacementRequest request = MakePlacementRequest(state->record);
    // Otherwise a drain of all hosts would wait for jobs that cannot finish.
    if (request.platform.ParseFromString(own_record->platform()) &&
        !RankHosts(*hosts, /*usage=*/{}, request).candidates.empty()) {
      tasks_.PreemptClone(state->record.fork_id(), {"its host is draining", kGracePeriod});
    }
  }
}

}  // namespace flockfork
