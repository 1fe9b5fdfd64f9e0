#include "images/image_audit.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/random.h"
#include "base/sleep.h"
#include "images/image_files.h"
#include "images/image_replicas.h"
#include "maintenance/disk_audit.h"
#include "maintenance/replica_rules.h"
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

bool IsListedOn(const proto::StoredImageRecord& record, const std::string& file_name,
                const std::string& host_name) {
  return std::ranges::any_of(ListParts(record), [&](const proto::ResultReference& part) {
    return GetFileName(part) == file_name && HasReplicaOn(part.record(), host_name);
  });
}

// For DeleteUnlistedReplica. Rewrites the image's record without a change.
absl::StatusOr<bool> FenceListing(const ClusterContext& context, const std::string& image_id,
                                  const std::string& file_name) {
  ImageCatalog catalog = GetImageCatalog(context);
  while (true) {
    FF_ASSIGN_OR_RETURN(const auto entry, catalog.ReadEntry(image_id, GetEtcdDeadline()));
    if (IsListedOn(entry.record, file_name, context.this_host.name())) return false;
    const absl::Status status = catalog.UpdateRecord(entry, GetEtcdDeadline());
    if (status.ok()) return true;
    if (!absl::IsAborted(status)) return status;
  }
}

}  // namespace

absl::Status ImageAudit::ReconcileCopies(const std::string& image_id, Duration min_surplus_age,
                                         const std::stop_token& stop_token) const {
  if (!IsImageId(image_id)) return absl::OkStatus();
  const auto entry = GetImageCatalog(context_).ReadEntry(image_id, GetEtcdDeadline());
  if (absl::IsNotFound(entry.status())) return RemoveAllCopies(image_id);
  FF_RETURN_IF_ERROR(entry.status());
  const DataDirectory& directory = context_.data_directory;
  // After a further restore of etcd, from a newer backup.
  for (const DataDirectory::Entry& file : directory.ListQuarantinedFiles(image_id)) {
    directory.RecoverQuarantinedFile(image_id, file.name);
  }
  std::vector<DataDirectory::Entry> files = directory.ListFiles(image_id);
  // The newest version of the added files usually makes the others obsolete.
  std::ranges::sort(files, {}, &DataDirectory::Entry::age);
  absl::Status status;
  for (const DataDirectory::Entry& file : files) {
    if (IsListedOn(entry->record, file.name, context_.this_host.name())) continue;
    const auto is_obsolete = [&] {
      DataDirectory::Entry current_file = file;  // A move can have replaced it since the listing.
      current_file.age = directory.ReadFileAge(image_id, file.name);
      return ReconcileReplica(image_id, current_file, min_surplus_age, stop_token);
    };
    status.Update(DeleteUnlistedReplica(directory, image_id, file.name, is_obsolete, [&] {
      return FenceListing(context_, image_id, file.name);
    }));
  }
  return status;
}

absl::StatusOr<bool> ImageAudit::ReconcileReplica(const std::string& image_id,
                                                  const DataDirectory::Entry& file,
                                                  Duration min_surplus_age,
                                                  const std::stop_token& stop_token) const {
  FF_ASSIGN_OR_RETURN(const auto entry,
                      GetImageCatalog(context_).ReadEntry(image_id, GetEtcdDeadline()));
  const std::vector<proto::ResultReference> parts = ListParts(entry.record);
  const auto part = std::ranges::find(parts, file.name, GetFileName);
  if (part == parts.end()) {
    if (parts.empty() || ParseReplicaFileName(file.name) != kAddedFilesPartIndex) return false;
    return ReconcileVersion(entry.record, file, stop_token);
  }
  const std::string& host_name = context_.this_host.name();
  if (HasReplicaOn(part->record(), host_name)) return false;
  return ReconcileSurplusReplica(
      context_.hosts, host_name,
      DescribeListedResult(context_.results.GetReplicaClient(), *part, stop_token),
      /*is_old=*/file.age >= min_surplus_age, [&](const std::string& old_name) {
        return ReplacePartHost(context_, *part, old_name,
                               {.host_name = host_name, .allows_drain = true});
      });
}

// Each version has all files of its predecessor. So the listed one replaces a smaller one, and a
// larger one was written after the backup that etcd is from, or by a store that was interrupted.
absl::StatusOr<bool> ImageAudit::ReconcileVersion(const proto::StoredImageRecord& record,
                                                  const DataDirectory::Entry& file,
                                                  const std::stop_token& stop_token) const {
  const std::string& image_id = record.image_id();
  const ReplicaClient& client = context_.results.GetReplicaClient();
  const bool is_old = file.age >= DiskAudit::kMinOrphanAge;
  // A restore of etcd restarts the daemon. A later file can belong to a store in progress.
  const bool is_settled = is_old || file.age > Clock::now() - start_time_;
  const auto verify_listed_version = [&](const proto::StoredImageRecord& current) {
    const proto::ResultReference part = ListParts(current).at(kAddedFilesPartIndex);
    return VerifyListedReplicas(context_.hosts, DescribeListedResult(client, part, stop_token),
                                /*reads_content=*/is_old);
  };
  FF_ASSIGN_OR_RETURN(const UniqueFd fd, context_.data_directory.OpenFile(image_id, file.name));
  proto::ResultRecord version = ReadHeaderRecord(fd.Get()).value_or(proto::ResultRecord());
  version.add_replica_hosts(context_.this_host.name());
  if (record.parts_size() > kAddedFilesPartIndex) {
    const ReplicaCensus census = verify_listed_version(record);
    const bool is_replaced =
        version.size_bytes() <= record.parts(kAddedFilesPartIndex).size_bytes();
    const bool is_lost = census.verified_count == 0 && absl::IsDataLoss(census.failure);
    if (!is_lost && (is_replaced || !is_settled)) {
      return is_old && census.verified_count >= kReplicaCount;
    }
  } else if (!is_settled) {
    return false;
  }
  // This check of the header keeps a wrong size from being allocated.
  FF_RETURN_IF_ERROR(ReadReplicaFile(context_.data_directory,
                                     MakeResultReference(image_id, kAddedFilesPartIndex, version),
                                     /*offset=*/0, /*size=*/0, /*consume=*/{}));
  FF_ASSIGN_OR_RETURN(const auto opened, opened_images_.OpenImage(record));
  FF_RETURN_IF_ERROR(opened->files->MergeVersion(version));
  spdlog::info("image_id={} has the files of {} again", image_id, file.name);
  // If the result is this very version, its publication has canceled the deletion.
  return is_old;
}

// A record precedes the first copy, and an ID is never used again.
absl::Status ImageAudit::RemoveAllCopies(const std::string& image_id) const {
  opened_images_.CloseImage(image_id);
  context_.pager.RemoveImage(absl::HexStringToBytes(image_id));
  const DataDirectory& directory = context_.data_directory;
  for (const DataDirectory::Entry& file : directory.ListFiles(image_id)) {
    FF_ASSIGN_OR_RETURN(const bool is_deleted,
                        GetImageCatalog(context_).HasTombstone(image_id, GetEtcdDeadline()));
    FF_RETURN_IF_ERROR(is_deleted ? directory.DeleteFile(image_id, file.name)
                                  : QuarantineReplica(directory, image_id, file.name));
  }
  directory.DeleteForkIfEmpty(image_id);
  return absl::OkStatus();
}

void ImageAudit::RunPasses(const std::stop_token& stop_token) const {
  pthread_setname_np(pthread_self(), "ff-image-audit");
  TimePoint next_pass_time;
  // It doubles, because other hosts may still be starting during the first pass.
  Duration pass_interval = kDamageCheckInterval;
  std::set<std::string> unrestored_ids;  // These are tried again once in each pass.
  do {
    std::set<std::string> suspect_ids = context_.data_directory.TakeDamagedImageIds();
    std::erase_if(suspect_ids, [&](const auto& id) { return unrestored_ids.contains(id); });
    if (Clock::now() >= next_pass_time) {
      next_pass_time = Clock::now() + pass_interval;
      pass_interval = std::min(2 * pass_interval, kPassInterval);
      suspect_ids.merge(std::exchange(unrestored_ids, {}));
      for (const std::string& image_id : ListLocalImages()) {
        const absl::Status status = ReconcileCopies(image_id, DiskAudit::kMinOrphanAge, stop_token);
        if (!status.ok()) spdlog::debug("image_id={} audit: {}", image_id, status.ToString());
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
  for (const auto& entry : context_.data_directory.ListQuarantinedForks()) {
    if (IsImageId(entry.name)) image_ids.insert(entry.name);
  }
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
