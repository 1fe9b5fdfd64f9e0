#include "cluster/host/restored_process.h"

#include "base/procfs.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr Duration kExitCheckInterval = 20ms;

}  // namespace

absl::StatusOr<std::unique_ptr<RestoredProcess>> RestoredProcess::CreateNamespaces() {
  FF_ASSIGN_OR_RETURN(auto process, CloneProcess::CreateNamespaces());
  return std::unique_ptr<RestoredProcess>(new RestoredProcess(std::move(process)));
}

absl::Status RestoredProcess::RestoreImage(std::shared_ptr<const ForkImage> image,
                                           const Options& options,
                                           const std::string& resume_pages) {
  image_ = std::move(image);
  const auto attach_pager = [&](CloneUserfaultfds userfaultfds, pid_t pid,
                                int kill_pidfd) -> absl::Status {
    FF_ASSIGN_OR_RETURN(memory_,
                        image_->generation->AttachClone(std::move(userfaultfds), pid, kill_pidfd,
                                                        options.on_paging_failure));
    return resume_pages.empty() ? absl::OkStatus() : memory_->InstallResumePages(resume_pages);
  };
  FF_RETURN_IF_ERROR(process_->Restore({
      .descriptor = image_->descriptor,
      .stdout_fd = options.stdout_fd,
      .stderr_fd = options.stderr_fd,
      .deadline = options.deadline,
      .attach_pager = attach_pager,
      .served_files = image_->generation,
      .on_read_failure = options.on_paging_failure,
      .needs_splice_helper = image_->generation->NeedsSpliceHelper(),
      .stdin_fd = options.stdin_fd,
  }));
  FF_ASSIGN_OR_RETURN(const std::vector<ino_t> namespaces, ListPidNamespaces(process_->GetPid()));
  // After an exit, the PID can name another process.
  if (process_->HasExited()) return absl::AbortedError("the clone was killed");
  pid_namespace_inode_ = namespaces.front();
  // Without resume pages, the process's report has already shown that pages arrive.
  return resume_pages.empty() ? absl::OkStatus() : WaitForServer(options.deadline);
}

bool RestoredProcess::IsSameProcess(const GuestProcess& guest) const {
  return process_->GetPid() == guest.pid && !process_->HasExited() && guest.CheckIsRunning().ok();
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
