#include "cluster/host/restored_process.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <csignal>
#include <set>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/status.h"
#include "files/generation_files.h"
#include "restore/collapse_filter.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kExitCheckInterval = 20ms;
constexpr int kMaxKillRounds = 8;

// A guest can give any process a snapshot's name, but it also controls the code of a real one.
bool IsSnapshot(pid_t pid) { return ReadProcFile(pid, "comm").value_or("") == "ff-snapshot\n"; }

// Returns false if processes appear faster than they are killed. Appends the pidfd of each killed
// process to `pidfds`, unless that is null.
bool KillDescendants(pid_t init_pid, ino_t pid_namespace,
                     const std::function<bool(pid_t)>& is_selected,
                     std::vector<UniqueFd>* pidfds = nullptr) {
  std::set<pid_t> seen_pids = {init_pid};
  for (int round = 0; round < kMaxKillRounds; ++round) {
    bool has_new_process = false;
    for (const pid_t pid : ListProcessTree(init_pid)) {
      if (!seen_pids.insert(pid).second) continue;
      auto pidfd = OpenPidfd(pid);
      if (!pidfd.ok() || !is_selected(pid)) continue;
      has_new_process = true;
      const auto namespaces = ListPidNamespaces(pid);
      if (namespaces.ok() && std::ranges::count(*namespaces, pid_namespace) > 0) {
        KillProcess(pidfd->Get());
        if (pidfds != nullptr) pidfds->push_back(*std::move(pidfd));
      }
    }
    if (round > 0 && !has_new_process) return true;
  }
  return false;
}

// Returns a /dev/null that never reports a false end of the input. Reads fail because of the access
// mode 3, and opening /dev/stdin fails because its mount forbids devices. All clones share it,
// since the release of a mount waits for an RCU grace period.
absl::StatusOr<int> GetUnreadableInput() {
  static struct {
    absl::Mutex mutex;
    UniqueFd fd ABSL_GUARDED_BY(mutex);
  } input;
  const absl::MutexLock lock(&input.mutex);
  if (input.fd.IsValid()) return input.fd.Get();
  const UniqueFd mount(open_tree(AT_FDCWD, "/dev/null", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!mount.IsValid()) return MakeErrnoError("open_tree of /dev/null failed");
  UniqueFd fd(open(absl::StrCat("/proc/self/fd/", mount.Get()).c_str(), O_ACCMODE | O_CLOEXEC));
  mount_attr attributes{.attr_set = MOUNT_ATTR_NODEV};
  if (!fd.IsValid() ||
      mount_setattr(mount.Get(), "", AT_EMPTY_PATH, &attributes, sizeof attributes) != 0) {
    return MakeErrnoError("creating the standard input of clones failed");
  }
  input.fd = std::move(fd);
  return input.fd.Get();
}

// One process's reads of served files.
class StoppablePageSource final : public PageSource {
 public:
  StoppablePageSource(std::shared_ptr<Generation> generation, std::stop_token stop_token)
      : generation_(std::move(generation)), stop_token_(std::move(stop_token)) {}

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    return generation_->ReadPagesUntilStopped(first_page, destination, stop_token_);
  }

 private:
  const std::shared_ptr<Generation> generation_;
  const std::stop_token stop_token_;
};

}  // namespace

RestoredProcess::~RestoredProcess() {
  KillNamespace();
  read_stop_source_.request_stop();  // A killed process cannot exit during a read of a served file.
}

absl::StatusOr<std::unique_ptr<RestoredProcess>> RestoredProcess::CreateNamespaces() {
  FF_ASSIGN_OR_RETURN(auto process, CloneProcess::CreateNamespaces());
  return std::unique_ptr<RestoredProcess>(new RestoredProcess(std::move(process)));
}

absl::Status RestoredProcess::RestoreImage(std::shared_ptr<const ForkImage> image,
                                           const Options& options,
                                           const std::string& resume_pages) {
  image_ = std::move(image);
  on_paging_failure_ = options.on_paging_failure;
  if (options.cgroup == nullptr) return RestoreIntoCgroup(-1, options, resume_pages);
  cgroup_leaf_ = options.cgroup->AcquireLeaf();
  FF_ASSIGN_OR_RETURN(const UniqueFd directory, cgroup_leaf_->OpenDirectory());
  const absl::Status status = RestoreIntoCgroup(directory.Get(), options, resume_pages);
  const std::string reason = ExplainFailure(std::string(status.message()));
  return reason == status.message() ? status : absl::Status(status.code(), reason);
}

std::string RestoredProcess::ExplainFailure(std::string failure_reason) const {
  if (cgroup_leaf_ == nullptr) return failure_reason;
  return cgroup_leaf_->ExplainFailure(std::move(failure_reason));
}

absl::Status RestoredProcess::RestoreIntoCgroup(int cgroup_fd, const Options& options,
                                                const std::string& resume_pages) {
  const auto attach_pager = [&](CloneUserfaultfds userfaultfds, pid_t pid,
                                int kill_pidfd) -> absl::Status {
    FF_ASSIGN_OR_RETURN(memory_,
                        image_->generation->AttachClone(std::move(userfaultfds), pid, kill_pidfd,
                                                        options.on_paging_failure));
    if (options.cgroup != nullptr) {
      memory_->SetCpuThrottle(
          [&account = options.cgroup->GetDaemonCpuAccount()](Duration cpu_time) {
            return account.ChargeCpuTime(cpu_time, Clock::now());
          });
    }
    return resume_pages.empty() ? absl::OkStatus() : memory_->InstallResumePages(resume_pages);
  };
  FF_ASSIGN_OR_RETURN(const int stdin_fd,
                      options.stdin_fd >= 0 ? options.stdin_fd : GetUnreadableInput());
  const ImageMapping image_mapping = image_->generation->DescribeImageMapping();
  has_collapse_filter_ = NeedsCollapseFilter(image_mapping);
  if (image_->files != nullptr) {
    FF_ASSIGN_OR_RETURN(view_,
                        image_->files->GetView().PrepareProcess(
                            image_->descriptor, options.has_private_writes, options.deadline));
  }
  if (std::ranges::any_of(view_->plan,
                          [](const auto& entry) { return entry.second.HasPrivateWrites(); })) {
    FF_ASSIGN_OR_RETURN(failed_writes_,
                        FailedWriteCounter::Attach(process_->GetNamespace().GetInitPid()));
  }
  // No process may see the failed read. An init process that another kill has ended sends its
  // signals too late for that.
  const auto on_read_failure =
      [this, init_pid = process_->GetNamespace().GetInitPid()](const absl::Status& error) {
        if (on_paging_failure_) on_paging_failure_(error);
        KillDescendants(init_pid, GetPidNamespace(), [](pid_t /*pid*/) { return true; });
      };
  FF_RETURN_IF_ERROR(process_->Restore({
      .descriptor = image_->descriptor,
      .stdout_fd = options.stdout_fd,
      .stderr_fd = options.stderr_fd,
      .deadline = options.deadline,
      .attach_pager = attach_pager,
      .served_files =
          std::make_shared<StoppablePageSource>(image_->generation, read_stop_source_.get_token()),
      .on_read_failure = on_read_failure,
      .socket_path = options.socket_path,
      .image_mapping = image_mapping,
      .stdin_fd = stdin_fd,
      .cgroup_fd = cgroup_fd,
      .view = view_,
      .process_id_index = options.process_id_index,
  }));
  FF_ASSIGN_OR_RETURN(const std::vector<ino_t> namespaces, ListPidNamespaces(process_->GetPid()));
  // After an exit, the PID can name another process.
  if (process_->HasExited()) return absl::AbortedError("the clone was killed");
  FF_ASSIGN_OR_RETURN(min_accept_time_, FlushAcceptQueue(options.socket_path, options.deadline));
  pid_namespace_inode_ = namespaces.front();
  if (image_->files != nullptr) {
    FileView& file_view = image_->files->GetView();
    view_registration_ = file_view.GetUsers().AddUser(
        namespaces.front(), [this, on_read_failure](const absl::Status& error) {
          on_read_failure(error);
          process_->KillAndWaitForSignals();
        });
    disk_guard_registration_ = file_view.GetDiskGuard().AddWriter({
        .uid = image_->descriptor.uid(),
        .parent = &file_view,
        .view = view_.get(),
        .list_processes = std::bind_front(ListProcessTree, process_->GetNamespace().GetInitPid()),
        .kill_processes = on_read_failure,
    });
  }
  // Without resume pages, the process's report has already shown that pages arrive.
  return resume_pages.empty() ? absl::OkStatus() : WaitForServer(options.deadline);
}

absl::Status RestoredProcess::VerifyInheritedState() const {
  absl::Status status = process_->CheckReopenedFiles();
  status.Update(memory_->DetectForeignCollapse());
  status.Update(GetView().layers.CheckDiskSpace());
  status.Update(failed_writes_.CheckWrites(GetView().layers));
  if (status.ok()) return status;
  status = absl::AbortedError(status.message());  // Another attempt can succeed.
  if (on_paging_failure_) on_paging_failure_(status);
  process_->Kill();
  return status;
}

int RestoredProcess::WaitForExit() {
  const GuestExit guest_exit = process_->GetNamespace().WaitForGuest();
  // A lower bound for a peak between two measurements: the resident size includes the image.
  const uint64_t image_bytes = CountImageBytes(image_->descriptor.layout());
  RecordUsage(
      {guest_exit.cpu_us, std::max(guest_exit.max_resident_bytes, image_bytes) - image_bytes});
  if (guest_exit.wait_status == 0 && !VerifyInheritedState().ok()) return SIGKILL;
  return guest_exit.wait_status;
}

void RestoredProcess::KillExceptSnapshots() {
  const pid_t init_pid = process_->GetNamespace().GetInitPid();
  if (!KillDescendants(init_pid, GetPidNamespace(), std::not_fn(IsSnapshot))) KillNamespace();
}

void RestoredProcess::KillSelectedProcesses(const std::function<bool(pid_t)>& is_selected,
                                            TimePoint deadline) const {
  std::vector<UniqueFd> pidfds;
  const auto is_killable = [&](pid_t pid) { return is_selected(pid) && !IsSnapshot(pid); };
  if (!KillDescendants(process_->GetNamespace().GetInitPid(), GetPidNamespace(), is_killable,
                       &pidfds)) {
    process_->Kill();
  }
  for (const UniqueFd& pidfd : pidfds) WaitForFdEvents(pidfd.Get(), POLLIN, deadline);
}

void RestoredProcess::WaitForNamespaceExit(TimePoint deadline) const {
  WaitForFdEvents(process_->GetNamespace().GetInitPidfd(), POLLIN, deadline);
}

bool RestoredProcess::PollForExit(TimePoint deadline) const {
  return WaitForFdEvents(process_->GetNamespace().GetSocket(), POLLIN, deadline);
}

ProcessUsage RestoredProcess::MeasureUsage() {
  const ProcessUsage usage = MeasureProcessTree(process_->GetNamespace().GetInitPid());
  RecordUsage(usage);
  return usage;
}

void RestoredProcess::RecordUsage(const ProcessUsage& usage) {
  const absl::MutexLock lock(&mutex_);
  peak_usage_ = {std::max(peak_usage_.cpu_us, usage.cpu_us),
                 std::max(peak_usage_.private_bytes, usage.private_bytes)};
}

ProcessUsage RestoredProcess::GetPeakUsage() const {
  const absl::MutexLock lock(&mutex_);
  return peak_usage_;
}

bool RestoredProcess::IsSameProcess(const GuestProcess& guest) const {
  return process_->GetPid() == guest.pid && guest.accept_time >= min_accept_time_.load() &&
         !process_->HasExited() && guest.CheckIsRunning().ok();
}

absl::Status RestoredProcess::WaitForServer(TimePoint deadline) {
  while (!memory_->WaitForServer(kExitCheckInterval)) {
    if (process_->HasExited()) return absl::AbortedError("the clone was killed");
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError("the memory server does not answer; check page_port");
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
