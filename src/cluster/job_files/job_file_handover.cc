#include "cluster/job_files/job_file_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "base/parallel.h"
#include "base/random.h"
#include "proto/job_file_service.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

constexpr size_t kCopyThreadCount = 8;
constexpr Duration kChunkTimeout = 5s;
constexpr Duration kSuccessorReadTimeout = 500ms;  // Below the timeout of AnnounceDrain.
constexpr Duration kSelectionRetryDelay = 5s;

}  // namespace

size_t JobFileHandover::CountRemainingFiles() { return ListRemainingFiles().size(); }

JobFileHandover::FileList JobFileHandover::ListRemainingFiles() {
  FileList files = store_.ListFiles();
  if (files.empty()) return files;
  const absl::StatusOr<std::string> name =
      HostCatalog(context_.forks.GetEtcdClient())
          .ReadSuccessor(context_.this_host.name(), Clock::now() + kSuccessorReadTimeout);
  const absl::MutexLock lock(&mutex_);
  if (Clock::now() < next_selection_time_) return {};
  if (!name.ok() || *name != successor_.name()) return files;
  FileList remaining_files;
  for (JobFileStore::StoredFile& file : files) {
    if (!copied_files_.contains(file)) remaining_files.push_back(std::move(file));
  }
  return remaining_files;
}

absl::Status JobFileHandover::CopyFiles() {
  if (ListRemainingFiles().empty()) return absl::OkStatus();
  FF_RETURN_IF_ERROR(SelectSuccessor());
  const FileList files = ListRemainingFiles();
  absl::ReleasableMutexLock lock(&mutex_);
  const proto::HostReference host = successor_;
  lock.Release();
  absl::Status status = SendFiles(files, host);
  // A drain of the successor that starts after this read passes the copies on.
  const absl::StatusOr<bool> is_draining =
      HostCatalog(context_.forks.GetEtcdClient()).IsDraining(host.name(), GetStoreDeadline());
  if (is_draining.value_or(false)) status = absl::UnavailableError("it is draining");
  if (!status.ok()) {
    failed_host_names_.insert(host.name());
    return AddContext(status, "cannot copy the job files to " + host.name());
  }
  FF_RETURN_IF_ERROR(is_draining.status());
  spdlog::info("copied {} job files to host={}", files.size(), host.name());
  const absl::MutexLock result_lock(&mutex_);
  copied_files_.insert(files.begin(), files.end());
  return absl::OkStatus();
}

absl::Status JobFileHandover::SelectSuccessor() {
  HostCatalog catalog(context_.forks.GetEtcdClient());
  const std::string& own_name = context_.this_host.name();
  FF_ASSIGN_OR_RETURN(const std::string name, catalog.ReadSuccessor(own_name, GetStoreDeadline()));
  FF_ASSIGN_OR_RETURN(auto hosts, context_.hosts.GetLiveHosts(GetStoreDeadline()));
  std::erase_if(hosts, [&](const proto::HostRecord& record) {
    const std::string& host_name = record.host().name();
    return record.is_draining() || host_name == own_name || failed_host_names_.contains(host_name);
  });
  // A host without clones can be a login node with a small disk.
  const auto runs_no_clones = [](const proto::HostRecord& record) {
    return record.has_max_clone_count() && record.max_clone_count() == 0;
  };
  if (!std::ranges::all_of(hosts, runs_no_clones)) std::erase_if(hosts, runs_no_clones);

  absl::ReleasableMutexLock lock(&mutex_);
  if (!name.empty() && name == successor_.name() && !failed_host_names_.contains(name)) {
    return absl::OkStatus();
  }
  copied_files_.clear();
  if (hosts.empty()) {
    successor_.Clear();
    failed_host_names_.clear();
    next_selection_time_ = Clock::now() + kSelectionRetryDelay;
    return absl::ResourceExhaustedError("no other host takes the job files");
  }
  successor_ = hosts[GenerateRandom<uint64_t>() % hosts.size()].host();
  const std::string successor_name = successor_.name();
  lock.Release();
  // Before the copies, so that the jobs' renewals keep those.
  return catalog.SetSuccessor(own_name, successor_name, GetStoreDeadline());
}

absl::Status JobFileHandover::SendFiles(const FileList& files,
                                        const proto::HostReference& host) const {
  proto::JobFiles::Stub stub(context_.channels.GetChannel(host));
  const auto send_chunk = [&](const proto::JobFileChunk& chunk) {
    grpc::ClientContext call;
    SetDeadline(call, Clock::now() + kChunkTimeout);
    proto::JobFileReply reply;
    return FromGrpcStatus(stub.WriteChunk(&call, chunk, &reply));
  };
  std::atomic<bool> has_failed = false;
  absl::Status first_error;
  RunInParallel(files.size(), kCopyThreadCount, [&](size_t index) {
    if (has_failed) return;
    const absl::Status status = store_.ExportFile(files[index], send_chunk);
    if (!status.ok() && !has_failed.exchange(true)) first_error = status;
  });
  return first_error;
}

}  // namespace flockfork
