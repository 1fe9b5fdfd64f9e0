#include "images/image_files.h"

#include <spdlog/spdlog.h>

#include "cluster/files/file_service.h"
#include "files/source/detached_readers.h"
#include "files/source/file_source.h"
#include "files/source/reader_pool.h"
#include "files/system_files.h"
#include "images/image_replicas.h"
#include "maintenance/host_context.h"
#include "results/replica_file.h"
#include "results/replica_placement.h"
#include "results/result_service.h"

namespace flockfork {
namespace {

constexpr Duration kStoreInterval = 500ms;
constexpr Duration kReloadInterval = 50ms;
constexpr Duration kReloadTimeout = 500ms;
// A clone that waits repeats its query more often.
constexpr Duration kWaitReasonLifetime = 5s;

}  // namespace

absl::StatusOr<std::string> CaptureImageFiles(const ClusterContext& context,
                                              const CapturedImage& image,
                                              const std::vector<std::string>& data_directories) {
  const proto::Descriptor& descriptor = *image.descriptor;
  if (descriptor.confinement().has_own_mounts()) {
    return absl::FailedPreconditionError(
        "the program runs in a container, whose mounts end with it, so its image cannot be stored; "
        "run it outside the container, or without --detach");
  }
  proto::ImageFiles files;
  files.set_origin_host_name(context.this_host.name());
  files.set_origin_address(context.this_host.address());
  files.set_origin_id(context.files->GetOriginId());
  files.mutable_setup()->set_fork_time_ns(image.file_roots->fork_time_ns);
  proto::Credentials& credentials = *files.mutable_setup()->mutable_credentials();
  credentials = descriptor.threads(0).credentials();
  // They were valid only in that namespace.
  if (descriptor.confinement().has_user_namespace()) credentials.clear_effective_capabilities();
  AddUnreachableDirectories(*image.file_roots, *files.mutable_setup());

  ReaderPool readers(image.file_roots, descriptor);
  const auto startup_files =
      std::make_shared<StoredFiles>(std::bind_front(&ReaderPool::AnswerQuery, &readers));
  FileSource source(startup_files, descriptor);
  const MountTable& mounts = image.file_roots->mount_watch->GetInitialMounts();
  source.AddMountListings(mounts);
  source.ReadAnswerLog(/*first_index=*/0);
  std::vector<std::string> tree_paths;
  std::vector<std::string> directory_paths;
  for (std::string path : data_directories) {
    if (path.size() > 1 && path.ends_with('/')) {
      path.pop_back();
    } else {
      tree_paths.push_back(path);
    }
    directory_paths.push_back(std::move(path));
  }
  source.ListDirectoryTrees(tree_paths, mounts);
  source.ListWholeDirectories(directory_paths, mounts);
  // A pool on one machine never needs the walk.
  if (SystemFiles::GetInstance().IsInUse()) {
    proto::FileQuery query;
    query.set_kind(proto::FileQuery::SYSTEM_FILES);
    startup_files->AnswerQuery(query).IgnoreError();
  }
  *files.mutable_results() = startup_files->ListResults();
  return files.SerializeAsString();
}

ImageFiles::ImageFiles(const ClusterContext& context, std::string image_id,
                       const proto::ImageFiles& files)
    : context_(context),
      image_id_(std::move(image_id)),
      origin_host_name_(files.origin_host_name()),
      origin_address_(files.origin_address()),
      origin_id_(files.origin_id()),
      setup_(files.setup()),
      files_(std::bind_front(&ImageFiles::AskOriginHost, this), [this] {
        has_unstored_files_ = true;
        thread_.RequestStep();
      }) {
  files_.AddResults(files.results());
}

absl::StatusOr<proto::FileResult> ImageFiles::AskOriginHost(const proto::FileQuery& query) const {
  if (has_unloaded_files_) {
    return absl::UnavailableError("the hosts with the image's stored files are down");
  }
  proto::OriginFileRequest request;
  *request.mutable_setup() = setup_;
  *request.mutable_query() = query;
  const auto host = context_.hosts.FindLiveHost(origin_host_name_, GetEtcdDeadline());
  if (host.ok()) return context_.files->ReadOriginFile(*host, request);
  // It can have a new name.
  request.set_origin_id(origin_id_);
  FF_ASSIGN_OR_RETURN(const auto records, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  for (const proto::HostRecord& record : records) {
    if (record.host().address() != origin_address_) continue;
    absl::StatusOr<proto::FileResult> result =
        context_.files->ReadOriginFile(record.host(), request);
    if (!absl::IsNotFound(result.status())) return result;
  }
  return host.status();
}

// Another host can launch the image too, and add files. An outage of etcd must not stop the tasks.
void ImageFiles::ReloadAddedFiles() {
  const absl::MutexLock lock(&reload_mutex_);
  if (Clock::now() < next_reload_time_) return;
  const auto entry = GetImageCatalog(context_).ReadEntry(image_id_, Clock::now() + kReloadTimeout);
  if (entry.ok()) LoadAddedFiles(entry->record).IgnoreError();
  next_reload_time_ = Clock::now() + (entry.ok() ? kReloadInterval : 10 * kReloadTimeout);
}

absl::StatusOr<proto::FileResult> ImageFiles::AnswerQuery(const proto::FileQuery& query) {
  if (!files_.HasResult(query)) ReloadAddedFiles();
  absl::StatusOr<proto::FileResult> result = files_.AnswerQuery(query);
  if (!result.ok() && has_unloaded_files_) {
    FF_ASSIGN_OR_RETURN(const ImageCatalog::Entry entry,
                        GetImageCatalog(context_).ReadEntry(image_id_, GetEtcdDeadline()));
    const absl::Status status = LoadAddedFiles(entry.record);
    if (has_unloaded_files_) return AddContext(status, "cannot load the image's stored files");
    result = files_.AnswerQuery(query);
  }
  if (!absl::IsUnavailable(result.status())) return result;
  {
    const absl::MutexLock lock(&mutex_);
    // A prefetch is not repeated.
    if (Clock::now() >= wait_end_time_) wait_reason_.clear();
    if (std::exchange(last_failed_path_, query.path()) == query.path()) {
      wait_reason_ =
          absl::StrCat("waiting for ", query.path(), ", which only ", origin_host_name_, " has");
    }
    wait_end_time_ = Clock::now() + kWaitReasonLifetime;
  }
  thread_.RequestStep();
  return AddContext(result.status(), "only " + origin_host_name_ + " has it");
}

absl::Status ImageFiles::LoadAddedFiles(const proto::StoredImageRecord& record) {
  const absl::MutexLock lock(&mutex_);
  published_wait_reason_ = record.wait_reason();
  if (!published_wait_reason_.empty()) thread_.RequestStep();
  if (record.parts_size() <= kAddedFilesPartIndex) return absl::OkStatus();
  const proto::ResultRecord& part = record.parts(kAddedFilesPartIndex);
  absl::Status status = part.digest() == loaded_digest_ ? absl::OkStatus() : LoadVersion(part);
  if (status.ok()) loaded_digest_ = part.digest();
  has_unloaded_files_ = absl::IsUnavailable(status);
  return status;
}

absl::Status ImageFiles::LoadVersion(const proto::ResultRecord& version) {
  std::string bytes(version.size_bytes(), '\0');
  FF_RETURN_IF_ERROR(context_.results
                         .ReadResult(image_id_, kAddedFilesPartIndex, version, /*offset=*/0,
                                     std::as_writable_bytes(std::span(bytes)))
                         .status());
  proto::FileReply results;
  if (!results.ParseFromString(bytes)) return absl::DataLossError("the added files are malformed");
  files_.AddResults(results);
  return absl::OkStatus();
}

absl::Status ImageFiles::MergeVersion(const proto::ResultRecord& version) {
  FF_RETURN_IF_ERROR(LoadVersion(version));
  return StoreAddedFiles(version.size_bytes());
}

TimePoint ImageFiles::PublishWaitReason() {
  absl::ReleasableMutexLock lock(&mutex_);
  const std::string reason = Clock::now() < wait_end_time_ ? wait_reason_ : "";
  if (reason == published_wait_reason_) return reason.empty() ? TimePoint::max() : wait_end_time_;
  lock.Release();
  ImageCatalog catalog = GetImageCatalog(context_);
  auto entry = catalog.ReadEntry(image_id_, GetEtcdDeadline());
  if (entry.ok()) entry->record.set_wait_reason(reason);
  if (absl::IsNotFound(entry.status()) ||
      (entry.ok() && catalog.UpdateRecord(*entry, GetEtcdDeadline()).ok())) {
    const absl::MutexLock update_lock(&mutex_);
    published_wait_reason_ = reason;
  }
  return Clock::now() + kStoreInterval;
}

TimePoint ImageFiles::StoreIfChanged() {
  if (Clock::now() < next_store_time_) return next_store_time_;
  if (!has_unstored_files_.exchange(false)) return TimePoint::max();
  const TimePoint start_time = Clock::now();
  const absl::Status status = StoreAddedFiles(/*merged_version_bytes=*/0);
  // Each store writes all files again, so it gets a fifth of the time.
  next_store_time_ = Clock::now() + std::max(kStoreInterval, 4 * (Clock::now() - start_time));
  if (status.ok() && !has_unstored_files_) {
    spdlog::info("image_id={} has all files that its clones have read", image_id_);
  } else if (absl::IsAborted(status)) {  // A move or an audit has written the record.
    has_unstored_files_ = true;
  } else if (!status.ok() && !absl::IsNotFound(status)) {
    spdlog::warn("image_id={} cannot store the files that its clones have read: {}", image_id_,
                 std::string(status.message()));
    has_unstored_files_ = true;
    next_store_time_ += 10 * kStoreInterval;
  }
  return next_store_time_;
}

absl::Status ImageFiles::StoreAddedFiles(uint64_t merged_version_bytes) {
  ImageCatalog catalog = GetImageCatalog(context_);
  FF_ASSIGN_OR_RETURN(ImageCatalog::Entry entry, catalog.ReadEntry(image_id_, GetEtcdDeadline()));
  // The parent's host still has what a lost part had.
  const absl::Status load_status = LoadAddedFiles(entry.record);
  // Versions only grow. After a restore of etcd, the record can list a predecessor of the merged
  // version on a host that never returns.
  if (absl::IsUnavailable(load_status) &&
      entry.record.parts(kAddedFilesPartIndex).size_bytes() >= merged_version_bytes) {
    return load_status;
  }

  const std::string bytes = files_.ListResults().SerializeAsString();
  size_t offset = 0;
  const auto read_bytes = [&](std::span<std::byte> buffer) -> absl::StatusOr<size_t> {
    const size_t size = bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), offset);
    offset += size;
    return size;
  };
  const auto list_image_hosts = [&] { return ListPreferredHosts(context_, entry.record, {}); };
  FF_ASSIGN_OR_RETURN(
      proto::ResultRecord part,
      context_.results.ReplicateResult(image_id_, kAddedFilesPartIndex, /*attempt=*/0, read_bytes,
                                       list_image_hosts, stop_source_.get_token()));
  // This host need not have the image file. After a failure, ImageRepair moves the replica.
  for (std::string& host_name : *part.mutable_replica_hosts()) {
    if (HasReplicaOn(entry.record.parts(0), host_name)) continue;
    const auto hosts = ListPreferredHosts(context_, entry.record, part);
    if (!hosts.empty() &&
        context_.results.GetReplicaClient()
            .CopyReplica(hosts[0], MakeResultReference(image_id_, kAddedFilesPartIndex, part),
                         stop_source_.get_token())
            .ok()) {
      host_name = hosts[0].name();
    }
  }
  if (entry.record.parts_size() == kAddedFilesPartIndex) entry.record.add_parts();
  *entry.record.mutable_parts(kAddedFilesPartIndex) = part;
  FF_RETURN_IF_ERROR(catalog.UpdateRecord(entry, GetEtcdDeadline()));
  const absl::MutexLock lock(&mutex_);
  loaded_digest_ = part.digest();
  has_unloaded_files_ = false;
  return absl::OkStatus();
}

}  // namespace flockfork
