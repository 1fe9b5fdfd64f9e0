#include "images/image_audit.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/random.h"
#include "base/sleep.h"
#include "images/image_replicas.h"
#include "maintenance/disk_audit.h"
#include "paging/pager.h"
#include "results/replica_file.h"
#include "results/replica_placement.h"
#include "results/result_service.h"

namespace flockfork {
namespace {

constexpr Duration kDamageCheckInterval = 2s;
constexpr Duration kPassInterval = 30s;
constexpr int64_t kPassesPerScrub = 24h / kPassInterval;

std::string GetFileName(const proto::ResultReference& part) {
  return GetReplicaFileName(part.key().clone_id(), part.record().digest());
}

}  // namespace

absl::Status ImageAudit::DeleteObsoleteCopies(const std::string& image_id,
                                              Duration min_surplus_age) const {
  if (!IsImageId(image_id)) return absl::OkStatus();
  const auto entry = GetImageCatalog(context_).ReadEntry(image_id, GetEtcdDeadline());
  if (absl::IsNotFound(entry.status())) return RemoveAllCopies(image_id);
  FF_RETURN_IF_ERROR(entry.status());
  const DataDirectory& directory = context_.data_directory;
  for (const DataDirectory::Entry& file : directory.ListFiles(image_id)) {
    const auto is_replaced = [&](const proto::ResultReference& part) {
      return GetFileName(part) == file.name && file.age >= min_surplus_age &&
             !HasReplicaOn(part.record(), context_.this_host.name()) &&
             CountLiveReplicas(context_, part) >= kReplicaCount;
    };
    const std::vector<proto::ResultReference> parts = ListParts(entry->record);
    // The part with the added files gets a new version from time to time.
    const bool is_outdated = !parts.empty() && file.age >= DiskAudit::kMinOrphanAge &&
                             std::ranges::count(parts, file.name, GetFileName) == 0;
    FF_RETURN_IF_ERROR(directory.DeleteFileIf(image_id, file.name, [&] {
      return is_outdated || std::ranges::any_of(parts, is_replaced);
    }));
  }
  return absl::OkStatus();
}

// A record precedes the first copy, and an ID is never used again.
absl::Status ImageAudit::RemoveAllCopies(const std::string& image_id) const {
  opened_images_.CloseImage(image_id);
  context_.pager.RemoveImage(absl::HexStringToBytes(image_id));
  const DataDirectory& directory = context_.data_directory;
  for (const DataDirectory::Entry& file : directory.ListFiles(image_id)) {
    FF_ASSIGN_OR_RETURN(const bool is_deleted,
                        GetImageCatalog(context_).HasTombstone(image_id, GetEtcdDeadline()));
    if (!is_deleted)
      spdlog::warn("image_id={} quarantining {}, which has no record", image_id, file.name);
    FF_RETURN_IF_ERROR(is_deleted ? directory.DeleteFile(image_id, file.name)
                                  : directory.QuarantineFile(image_id, file.name));
  }
  directory.DeleteForkIfEmpty(image_id);
  return absl::OkStatus();
}

void ImageAudit::RunPasses(const std::stop_token& stop_token) const {
  pthread_setname_np(pthread_self(), "ff-image-audit");
  TimePoint next_pass_time;
  std::set<std::string> unrestored_ids;  // These are tried again once in each pass.
  do {
    std::set<std::string> suspect_ids = context_.data_directory.TakeDamagedImageIds();
    std::erase_if(suspect_ids, [&](const auto& id) { return unrestored_ids.contains(id); });
    if (Clock::now() >= next_pass_time) {
      next_pass_time = Clock::now() + kPassInterval;
      suspect_ids.merge(std::exchange(unrestored_ids, {}));
      for (const std::string& image_id : ListLocalImages()) {
        if (!DeleteObsoleteCopies(image_id, DiskAudit::kMinOrphanAge).ok()) continue;
        if (GenerateRandom<uint32_t>() % kPassesPerScrub == 0) suspect_ids.insert(image_id);
      }
    }
    for (const std::string& image_id : suspect_ids) {
      const absl::Status status = RestoreDamagedReplicas(image_id, stop_token);
      if (status.ok() || absl::IsNotFound(status)) continue;
      spdlog::warn("image_id={} cannot restore a replica: {}", image_id, status.ToString());
      unrestored_ids.insert(image_id);
    }
  } while (SleepUnlessStopped(kDamageCheckInterval, stop_token));
}

std::set<std::string> ImageAudit::ListLocalImages() const {
  std::set<std::string> image_ids;
  for (const std::string& image_id : opened_images_.ListImageIds()) image_ids.insert(image_id);
  for (const auto& entry : context_.data_directory.ListImages()) image_ids.insert(entry.name);
  for (const std::string& id_bytes : context_.pager.ListStoredImageIds()) {
    image_ids.insert(absl::BytesToHexString(id_bytes));
  }
  return image_ids;
}

absl::Status ImageAudit::RestoreDamagedReplicas(const std::string& image_id,
                                                const std::stop_token& stop_token) const {
  using Request = proto::VerifyReplicaRequest;
  FF_ASSIGN_OR_RETURN(const auto entry,
                      GetImageCatalog(context_).ReadEntry(image_id, GetEtcdDeadline()));
  ReplicaClient& client = context_.results.GetReplicaClient();
  const std::string& host_name = context_.this_host.name();
  for (const proto::ResultReference& part : ListParts(entry.record)) {
    context_.data_directory.RecoverQuarantinedFile(image_id, GetFileName(part));
    const auto verify_replica = [&](Request::Mode mode) {
      return client.VerifyReplica(host_name, part, mode, stop_token);
    };
    if (HasReplicaOn(part.record(), host_name) && verify_replica(Request::CHECK_HEADER).ok() &&
        absl::IsDataLoss(verify_replica(Request::CONFIRM_AND_READ))) {
      FF_RETURN_IF_ERROR(client.RestoreLocalReplica(part, absl::OkStatus, stop_token));
      spdlog::info("image_id={} damaged replica restored", image_id);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
