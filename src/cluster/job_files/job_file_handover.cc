#include "cluster/job_files/job_file_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/parallel.h"
#include "base/random.h"
#include "cluster/job_files/successor_table.h"
#include "proto/job_file_service.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

// Each serves an eighth more of the shuffle. Further ones would split each read into more calls.
constexpr size_t kMaxSuccessorCount = 8;
constexpr Duration kChunkTimeout = 5s;
constexpr Duration kSuccessorReadTimeout = 500ms;  // Below the timeout of AnnounceDrain.
constexpr Duration kSelectionRetryDelay = 5s;

}  // namespace

size_t JobFileHandover::CountRemainingFiles() { return ListRemainingFiles().size(); }

JobFileHandover::FileList JobFileHandover::ListRemainingFiles() {
  FileList files = store_.ListFiles();
  if (files.empty()) return files;
  const std::string& own_name = context_.this_host.name();
  const auto names = HostCatalog(context_.forks.GetEtcdClient())
                         .ReadSuccessors(own_name, Clock::now() + kSuccessorReadTimeout);
  const absl::MutexLock lock(&mutex_);
  if (Clock::now() < next_selection_time_) return {};
  if (!names.ok() || names->empty() || *names != successor_names_) return files;
  FileList remaining_files;
  for (JobFileStore::StoredFile& file : files) {
    const auto copy = copied_files_.find(file);
    if (copy == copied_files_.end() ||
        copy->second != GetFileSuccessor(own_name, file.file_id, *names)) {
      remaining_files.push_back(std::move(file));
    }
  }
  return remaining_files;
}

absl::Status JobFileHandover::CopyFiles() {
  if (ListRemainingFiles().empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> names, UpdateSuccessors());
  std::map<std::string, FileList> files_by_host;
  for (JobFileStore::StoredFile& file : ListRemainingFiles()) {
    const std::string& name = GetFileSuccessor(context_.this_host.name(), file.file_id, names);
    files_by_host[name].push_back(std::move(file));
  }
  std::vector<absl::Status> statuses(names.size());
  RunInParallel(names.size(), names.size(), [&](size_t index) {
    const auto files = files_by_host.find(names[index]);
    if (files != files_by_host.end())
      statuses[index] = CopyToSuccessor(files->second, files->first);
  });
  absl::Status status;
  for (size_t index = 0; index < names.size(); ++index) {
    if (statuses[index].ok()) continue;
    failed_host_names_.insert(names[index]);
    status.Update(AddContext(statuses[index], "cannot copy job files to " + names[index]));
  }
  return status;
}

absl::StatusOr<std::vector<std::string>> JobFileHandover::UpdateSuccessors() {
  HostCatalog catalog(context_.forks.GetEtcdClient());
  const std::string& own_name = context_.this_host.name();
  FF_ASSIGN_OR_RETURN(const std::vector<std::string> stored_names,
                      catalog.ReadSuccessors(own_name, GetStoreDeadline()));
  if (stored_names.empty()) failed_host_names_.clear();
  std::vector<std::string> names = stored_names;
  std::erase_if(names, [this](const auto& name) { return failed_host_names_.contains(name); });
  if (names.empty()) {
    FF_ASSIGN_OR_RETURN(names, SelectSuccessors());
  }
  {
    const absl::MutexLock lock(&mutex_);
    if (stored_names.empty()) copied_files_.clear();
    successor_names_ = names;
    if (names.empty()) {
      failed_host_names_.clear();
      next_selection_time_ = Clock::now() + kSelectionRetryDelay;
      return absl::ResourceExhaustedError("no other host takes the job files");
    }
  }
  // Before the copies, so that the jobs' renewals keep those.
  if (names != stored_names) {
    FF_RETURN_IF_ERROR(catalog.SetSuccessors(own_name, names, GetStoreDeadline()));
  }
  return names;
}

absl::StatusOr<std::vector<std::string>> JobFileHandover::SelectSuccessors() const {
  FF_ASSIGN_OR_RETURN(auto hosts, context_.hosts.GetLiveHosts(GetStoreDeadline()));
  std::erase_if(hosts, [this](const proto::HostRecord& record) {
    const std::string& name = record.host().name();
    return record.is_draining() || name == context_.this_host.name() ||
           failed_host_names_.contains(name);
  });
  // A host without clones can be a login node with a small disk.
  const auto runs_no_clones = [](const proto::HostRecord& record) {
    return record.has_max_clone_count() && record.max_clone_count() == 0;
  };
  if (!std::ranges::all_of(hosts, runs_no_clones)) std::erase_if(hosts, runs_no_clones);
  std::ranges::shuffle(hosts, std::minstd_rand(GenerateRandom<uint32_t>()));
  std::vector<std::string> names(std::min(hosts.size(), kMaxSuccessorCount));
  for (size_t index = 0; index < names.size(); ++index) names[index] = hosts[index].host().name();
  return names;
}

absl::Status JobFileHandover::CopyToSuccessor(const FileList& files, const std::string& host_name) {
  FF_ASSIGN_OR_RETURN(const proto::HostReference host,
                      context_.hosts.FindLiveHost(host_name, GetStoreDeadline()));
  proto::JobFiles::Stub stub(context_.channels.GetChannel(host));
  const auto send_chunk = [&](const proto::JobFileChunk& chunk) {
    grpc::ClientContext call;
    SetDeadline(call, Clock::now() + kChunkTimeout);
    proto::JobFileReply reply;
    return FromGrpcStatus(stub.WriteChunk(&call, chunk, &reply));
  };
  for (const JobFileStore::StoredFile& file : files) {
    FF_RETURN_IF_ERROR(store_.ExportFile(file, send_chunk));
  }
  // A drain of the successor that starts after this read passes the copies on.
  const absl::StatusOr<bool> is_draining =
      HostCatalog(context_.forks.GetEtcdClient()).IsDraining(host_name, GetStoreDeadline());
  if (!is_draining.ok()) return absl::OkStatus();  // The next pass repeats the copies.
  if (*is_draining) return absl::UnavailableError("it is draining");
  spdlog::info("copied {} job files to host={}", files.size(), host_name);
  const absl::MutexLock lock(&mutex_);
  for (const JobFileStore::StoredFile& file : files) copied_files_[file] = host_name;
  return absl::OkStatus();
}

}  // namespace flockfork
