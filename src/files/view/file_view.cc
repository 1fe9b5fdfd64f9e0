#include "files/view/file_view.h"

#include <fcntl.h>

#include <thread>

#include "base/installation.h"
#include "base/random.h"
#include "files/disk_space_watch.h"
#include "files/operating_system.h"
#include "files/system_files.h"
#include "files/view/view_file_system.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr const char* kHostIdentityPaths[] = {"/etc/hostname", "/etc/hosts", "/etc/machine-id",
                                              "/etc/resolv.conf", "/run"};
// A file system of the parent can delay its startup answers, most of which are optional.
constexpr Duration kStartupLogTimeout = 1s;
constexpr Duration kSocketLookupTimeout = 5s;
// Until both walks of /usr have ended, it is served.
constexpr Duration kSystemWalkTimeout = 20s;
constexpr Duration kSystemQueryTimeout = 5s;
constexpr Duration kSystemQueryInterval = 250ms;
constexpr const char* kShimNames[] = {"libflockfork_map.so", "libflockfork.so.0",
                                      "libflockfork_huge_pages.so", "flockfork"};

absl::StatusOr<MountTable> ReadHostMounts() {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(getpid(), "mountinfo"));
  MountTable mounts(text);
  if (!mounts.GetMounts().empty()) return mounts;
  return absl::FailedPreconditionError("the root directory of flockforkd is not a mount point");
}

// A container's bind mount is served if this host's path turns out to lead elsewhere.
bool NeedsFileSystem(const proto::Descriptor& descriptor, const ViewPlan& plan) {
  return descriptor.confinement().has_own_mounts() ||
         std::ranges::any_of(
             plan, [](const auto& entry) { return entry.second.source == MountSource::kServed; });
}

bool ServesSystemVolume(const ViewPlan& plan) {
  return std::ranges::any_of(plan, [](const auto& entry) {
    return entry.second.source == MountSource::kServed && entry.second.mount.is_system_volume();
  });
}

// Each subprocess of a task loads the shim, which an upgrade replaces below a stored image.
void AddShimPaths(const proto::Descriptor& descriptor, ViewPolicy& policy) {
  const std::filesystem::path directory = GetLibraryDirectory();
  if (descriptor.confinement().has_own_mounts() ||
      std::ranges::count(descriptor.loaded_libraries(), (directory / kShimNames[0]).native(),
                         &proto::LoadedLibrary::path) == 0) {
    return;
  }
  for (const char* name : kShimNames) policy.host_paths.push_back({directory / name});
}

}  // namespace

absl::Status ServeUnsharedMounts(proto::Descriptor& descriptor) {
  FF_ASSIGN_OR_RETURN(const MountTable host_mounts, ReadHostMounts());
  for (proto::Mount& mount : *descriptor.mutable_mounts()) {
    if (!mount.host_path().empty() &&
        host_mounts.GetKeys(mount.host_path()).machine_key != mount.machine_key()) {
      mount.clear_machine_key();
    }
  }
  return absl::OkStatus();
}

FileView::FileView(const ViewHost& host, FileClient& client) : host_(host), client_(client) {}
FileView::~FileView() = default;

ViewPolicy FileView::CreatePolicy() const {
  ViewPolicy policy{.serves_all_mounts = host_.serves_all_mounts};
  const auto add_path = [&](const std::filesystem::path& path, bool is_scratch_space = false) {
    std::error_code error;
    std::string canonical_path = canonical(path, error);
    if (!error) policy.host_paths.push_back({std::move(canonical_path), is_scratch_space});
  };
  for (const std::string& path : host_.scratch_paths) add_path(path, /*is_scratch_space=*/true);
  for (const char* path : kHostIdentityPaths) add_path(path);
  add_path(host_.runtime_directory);
  return policy;
}

bool FileView::HasServedMounts(const proto::Descriptor& descriptor) const {
  const absl::StatusOr<MountTable> host_mounts = ReadHostMounts();
  return !host_mounts.ok() ||
         NeedsFileSystem(descriptor, PlanView(descriptor, *host_mounts, CreatePolicy()));
}

bool FileView::HasSameSystemFiles(TimePoint deadline) {
  const TimePoint start_time = Clock::now();
  deadline = start_time + std::min(kSystemWalkTimeout, (deadline - start_time) / 4);
  SystemFiles& own_files = SystemFiles::GetInstance();
  own_files.WaitForDigest(start_time);
  proto::FileQuery query;
  query.set_kind(proto::FileQuery::SYSTEM_FILES);
  while (!is_source_silent_ || client_.GetAnswers().FindAnswer(query) != nullptr) {
    const TimePoint silence_time = Clock::now() + kSystemQueryTimeout;
    const auto result = client_.FetchResult(
        query, [&] { return Clock::now() >= std::min(silence_time, deadline); });
    if (result.ok()) {
      const std::string& digest = result->answer->digest();
      return !digest.empty() && digest == own_files.WaitForDigest(deadline);
    }
    is_source_silent_ = !absl::IsOutOfRange(result.status());
    if (is_source_silent_ || Clock::now() + kSystemQueryInterval >= deadline) break;
    std::this_thread::sleep_for(kSystemQueryInterval);
  }
  // No host could serve /usr either.
  return is_source_silent_;
}

// This host's packages can be upgraded between two tasks.
ViewPlan FileView::CreatePlan(const proto::Descriptor& descriptor, const MountTable& host_mounts,
                              TimePoint deadline) {
  policy_->has_same_operating_system = false;
  ViewPlan plan = PlanView(descriptor, host_mounts, *policy_);
  if (host_.serves_all_mounts || operating_system_digest_.empty() || !ServesSystemVolume(plan) ||
      operating_system_digest_ != GetOperatingSystemDigest() || !HasSameSystemFiles(deadline)) {
    return plan;
  }
  policy_->has_same_operating_system = true;
  return PlanView(descriptor, host_mounts, *policy_);
}

absl::Status FileView::FetchStartupAnswers(TimePoint deadline) {
  const bool has_log =
      client_.CopyAnswerLog(std::min(deadline, Clock::now() + kStartupLogTimeout)).ok();
  const auto fetch_answer =
      [&](const proto::FileQuery& query) -> absl::StatusOr<const proto::FileAnswer*> {
    const auto result = client_.FetchResult(query, [deadline] { return Clock::now() >= deadline; });
    if (result.ok()) return result->answer;
    return absl::IsCancelled(result.status())
               ? absl::DeadlineExceededError("no host serves the parent's files")
               : result.status();
  };
  FF_ASSIGN_OR_RETURN(FileNode root, LookUpPath(fetch_answer, "/"));
  if (root.error_number != 0) {
    return absl::ErrnoToStatus(root.error_number, "cannot read the parent's root directory");
  }
  proto::FileQuery system_query;
  system_query.set_kind(proto::FileQuery::OPERATING_SYSTEM);
  FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const system, fetch_answer(system_query));
  FF_ASSIGN_OR_RETURN(file_system_,
                      ViewFileSystem::Start(client_, users_, *host_.read_history, std::move(root)));

  operating_system_digest_ = system->digest();
  // The log has the lookups of the sockets of the parent's host.
  deadline = std::min(deadline, Clock::now() + kSocketLookupTimeout);
  const auto find_answer =
      [&](const proto::FileQuery& query) -> absl::StatusOr<const proto::FileAnswer*> {
    if (const proto::FileAnswer* const answer = client_.GetAnswers().FindAnswer(query))
      return answer;
    return has_log ? absl::NotFoundError("") : fetch_answer(query);
  };
  for (const std::string& path : ListHostSockets()) {
    const FileNode node = LookUpPath(find_answer, path).value_or(FileNode());
    if (node.attributes != nullptr && S_ISSOCK(node.attributes->mode())) {
      policy_->host_paths.push_back({path});
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<ProcessView>> FileView::PrepareProcess(
    const proto::Descriptor& descriptor, bool has_private_writes, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const MountTable host_mounts, ReadHostMounts());
  auto view = std::make_shared<ProcessView>(
      host_.layer_directory / absl::StrFormat("layers-%016x", GenerateRandom<uint64_t>()));
  view->serves_all_mounts = host_.serves_all_mounts;
  const absl::MutexLock lock(&mutex_);
  if (!policy_.has_value()) {
    policy_ = CreatePolicy();
    AddShimPaths(descriptor, *policy_);
  }
  policy_->has_private_writes = has_private_writes;
  view->plan = CreatePlan(descriptor, host_mounts, deadline);
  if (!view->plan.empty()) view->disk_space_watch = WatchDiskSpace(host_.layer_directory);
  if (!NeedsFileSystem(descriptor, view->plan)) return view;
  if (file_system_ == nullptr) {
    FF_RETURN_IF_ERROR(FetchStartupAnswers(deadline));
    view->plan = CreatePlan(descriptor, host_mounts, deadline);
  }
  view->server = &file_system_->GetServer();
  FF_ASSIGN_OR_RETURN(view->served_mount, view->server->CreateMount());
  return view;
}

}  // namespace flockfork
