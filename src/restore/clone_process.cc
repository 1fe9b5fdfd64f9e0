#include "restore/clone_process.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <future>
#include <thread>

#include "base/pidfd.h"
#include "base/thread_start.h"
#include "files/view/fuse_server.h"
#include "memory/reference_ring.h"
#include "process/platform.h"
#include "process/process_socket.h"
#include "restore/confinement/clone_namespace.h"
#include "restore/confinement/confinement_restore.h"
#include "restore/credential_restore.h"
#include "restore/descriptor_validation.h"
#include "restore/file_restore.h"
#include "restore/files/library_restore.h"
#include "restore/foreign_vdso.h"
#include "restore/memory_restore.h"
#include "restore/process_restore.h"
#include "restore/served_file_system.h"
#include "restore/thread_restore.h"

namespace flockfork {

// Only the thread that attached to a process may trace it, so the restore runs on a thread that
// then holds the guest's threads stopped until the release. If that thread ends early for any
// reason, PTRACE_O_EXITKILL kills the guest, so an unlisted clone never runs user code.
struct CloneProcess::State {
  absl::StatusOr<Restorer> StartRestorer(const proto::Descriptor& descriptor,
                                         const RestoreRequest& request);
  void KillAndWaitForSignals() const;
  absl::Status HoldFuseConnection(FuseServer& server, RingSlot slot) const;
  absl::Status MountServedFiles(const RestoreRequest& request);
  absl::Status RestoreDescriptors(const RestoreRequest& request,
                                  const proto::Descriptor& descriptor, Restorer& restorer,
                                  FdTable& fd_table);
  absl::StatusOr<std::vector<Tracee>> RebuildGuest(const RestoreRequest& request);
  absl::StatusOr<std::vector<Tracee>> StartCallingThread(const RestoreRequest& request);
  void WaitForRelease(const std::vector<Tracee>& stopped_threads) const;
  absl::Status RunTracer(const RestoreRequest& request);

  std::unique_ptr<CloneNamespace> clone_namespace;
  UniqueFd guest_pidfd;
  UniqueFd reference_ring;                         // Only during RebuildGuest.
  std::unique_ptr<ServedFileSystem> served_files;  // Mounted when the first file needs it.
  std::vector<int> served_file_indexes;
  ReopenedFiles reopened_files;
  DirectoryStreams directory_streams;
  SecondCopies second_copies;
  UniqueFd connection;
  UniqueFd release_event;
  std::atomic<pid_t> pid = 0;
  std::jthread tracer;
};

absl::StatusOr<Restorer> CloneProcess::State::StartRestorer(const proto::Descriptor& descriptor,
                                                            const RestoreRequest& request) {
  FF_ASSIGN_OR_RETURN(const auto process, clone_namespace->CreateGuestProcess(
                                              descriptor, request.cgroup_fd, request.deadline,
                                              request.process_id_index));
  FF_ASSIGN_OR_RETURN(guest_pidfd, OpenPidfd(process.pid));
  pid = process.pid;  // Publishes guest_pidfd to other threads.
  FF_ASSIGN_OR_RETURN(const Tracee leader, Tracee::Seize(process.pid, PTRACE_O_EXITKILL));
  return Restorer::Install(leader, process.syscall_address, descriptor);
}

void CloneProcess::State::KillAndWaitForSignals() const {
  clone_namespace->KillAndWaitForSignals();
  KillProcess(guest_pidfd.Get());  // A killed init could do so only after a read has returned.
}

absl::Status CloneProcess::State::HoldFuseConnection(FuseServer& server, RingSlot slot) const {
  FF_ASSIGN_OR_RETURN(const FuseReferences references, server.CreateReferences());
  FF_RETURN_IF_ERROR(SetRingSlot(reference_ring.Get(), slot, references.connection.Get()));
  return clone_namespace->HoldFuseDevice(references.device.Get());
}

absl::Status CloneProcess::State::MountServedFiles(const RestoreRequest& request) {
  if (served_files != nullptr) return absl::OkStatus();
  const auto kill_clone = [this, report = request.on_read_failure](const absl::Status& status) {
    if (report) report(AddContext(status, "reading a file of the parent's host failed"));
    KillAndWaitForSignals();
  };
  FF_ASSIGN_OR_RETURN(
      served_files, ServedFileSystem::Mount(request.descriptor, request.served_files, kill_clone));
  return HoldFuseConnection(served_files->GetServer(), kServedFilesSlot);
}

absl::Status CloneProcess::State::RestoreDescriptors(const RestoreRequest& request,
                                                     const proto::Descriptor& descriptor,
                                                     Restorer& restorer, FdTable& fd_table) {
  const auto open_served_file = [&](int file_index) -> absl::StatusOr<UniqueFd> {
    FF_RETURN_IF_ERROR(MountServedFiles(request));
    if (descriptor.open_files(file_index).has_regular_file())
      served_file_indexes.push_back(file_index);
    return served_files->OpenFile(file_index);
  };
  const auto was_read = [this](int file_index) { return served_files->WasFileRead(file_index); };
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateProcessSocketPair());
  connection = std::move(sockets.local);
  return RestoreFiles(descriptor,
                      {request.stdin_fd, request.stdout_fd, request.stderr_fd, sockets.remote.Get(),
                       request.served_files.get(), open_served_file, &reopened_files, was_read,
                       request.view.get(), &directory_streams, &second_copies},
                      restorer, fd_table);
}

absl::StatusOr<std::vector<Tracee>> CloneProcess::State::RebuildGuest(
    const RestoreRequest& request) {
  proto::Descriptor descriptor = request.descriptor;
  FF_RETURN_IF_ERROR(AssignProcessId(descriptor, request.process_id_index));
  FF_ASSIGN_OR_RETURN(const auto foreign_vdso, ForeignVdso::AdaptDescriptor(descriptor));
  FF_ASSIGN_OR_RETURN(Restorer restorer, StartRestorer(descriptor, request));
  EnableKernelFeatures(descriptor, restorer.GetProgram());
  FF_ASSIGN_OR_RETURN(FdTable fd_table, FdTable::Create(restorer, clone_namespace->GetSocket(),
                                                        guest_pidfd.Get(), descriptor));
  ConfinementRestorer confinement(descriptor, restorer, fd_table);
  FF_RETURN_IF_ERROR(confinement.PrepareNamespaces(pid, request.view, request.socket_path));
  FF_ASSIGN_OR_RETURN(CloneUserfaultfds userfaultfds,
                      RestoreMemory(descriptor, request.image_mapping, restorer, fd_table));
  reference_ring.Reset(fcntl(userfaultfds.reference_ring.Get(), F_DUPFD_CLOEXEC, 0));
  const absl::Cleanup close_ring = [this] { reference_ring.Reset(); };
  FF_RETURN_IF_ERROR(
      request.attach_pager(std::move(userfaultfds), pid, clone_namespace->GetInitPidfd()));
  FF_RETURN_IF_ERROR(foreign_vdso.WriteMemory(restorer));
  if (FuseServer* const server = request.view->server) {
    FF_RETURN_IF_ERROR(HoldFuseConnection(*server, kFileViewSlot));
  }

  FF_RETURN_IF_ERROR(confinement.EnterConfinement(request.deadline));
  // The image has an open file's bytes of the fork instant even where the view no longer has them.
  for (proto::OpenFile& file : *descriptor.mutable_open_files()) {
    if (file.has_regular_file() && request.view->IsPrivatePath(file.regular_file().path())) {
      file.mutable_regular_file()->set_is_always_served(true);
    }
  }
  CreateThreads(descriptor, restorer);
  AssumeIdentity(descriptor.threads(0).credentials(), restorer, restorer.GetProgram());
  FF_RETURN_IF_ERROR(RestoreDescriptors(request, descriptor, restorer, fd_table));
  // Without mounts of its own, the clone is on its parent's machine.
  if (!request.view->plan.empty()) {
    FF_RETURN_IF_ERROR(RestoreLibraryIds(descriptor, request.view->plan, pid, restorer));
  }
  RestoreGuardRegions(descriptor, restorer.GetProgram());
  const auto get_missing_directory = [&] {
    return MountServedFiles(request).ok() ? served_files->GetMissingDirectory() : -1;
  };
  FF_RETURN_IF_ERROR(
      RestoreProcessState(descriptor, restorer, fd_table, *request.view, get_missing_directory));
  fd_table.CloseSocket();
  FF_RETURN_IF_ERROR(RestoreThreadState(descriptor, restorer));
  FinishProcessState(descriptor, restorer);
  FF_RETURN_IF_ERROR(restorer.Run().status());
  FF_RETURN_IF_ERROR(RestoreRegisters(descriptor, restorer));
  RestorePendingContinueSignals(descriptor, restorer.GetThreads());
  return restorer.GetThreads();
}

// Returns the threads that are still stopped.
absl::StatusOr<std::vector<Tracee>> CloneProcess::State::StartCallingThread(
    const RestoreRequest& request) {
  FF_ASSIGN_OR_RETURN(const std::vector<Tracee> threads, RebuildGuest(request));
  std::vector<Tracee> stopped_threads;
  for (int index = 0; const Tracee& thread : threads) {
    if (request.descriptor.threads(index++).tid() == request.descriptor.calling_tid()) {
      FF_RETURN_IF_ERROR(thread.Detach());
    } else {
      stopped_threads.push_back(thread);
    }
  }
  FF_RETURN_IF_ERROR(AddContext(ReceiveMessage<char>(connection.Get(), request.deadline).status(),
                                "the clone did not report from ff_fork"));
  return stopped_threads;
}

// A killed namespace cannot end while its threads are traced, so the end of init ends the wait too.
void CloneProcess::State::WaitForRelease(const std::vector<Tracee>& stopped_threads) const {
  pollfd entries[] = {{release_event.Get(), POLLIN}, {clone_namespace->GetSocket(), POLLRDHUP}};
  TEMP_FAILURE_RETRY(poll(entries, 2, -1));
  if (entries[0].revents == 0) return;
  for (const Tracee& thread : stopped_threads) thread.Detach().IgnoreError();
}

// Returns once the calling thread has started. The tracer then waits for the release.
absl::Status CloneProcess::State::RunTracer(const RestoreRequest& request) {
  std::promise<absl::Status> promise;
  std::future<absl::Status> result = promise.get_future();
  auto trace_clone = [this, &request, promise = std::move(promise)]() mutable {
    pthread_setname_np(pthread_self(), "ff-restore");
    const auto stopped_threads = StartCallingThread(request);
    promise.set_value(stopped_threads.status());
    if (stopped_threads.ok()) WaitForRelease(*stopped_threads);
  };
  FF_RETURN_IF_ERROR(TryStartThread([&] { tracer = std::jthread(std::move(trace_clone)); }));
  if (result.wait_until(request.deadline) == std::future_status::ready) return result.get();
  clone_namespace->Kill();  // Ends the tracer's wait.
  result.wait();
  return absl::DeadlineExceededError("the clone's restore did not finish before the deadline");
}

CloneProcess::CloneProcess(std::unique_ptr<State> state) : state_(std::move(state)) {}

CloneProcess::~CloneProcess() { Kill(); }

absl::StatusOr<std::unique_ptr<CloneProcess>> CloneProcess::CreateNamespaces() {
  auto state = std::make_unique<State>();
  state->release_event.Reset(eventfd(0, EFD_CLOEXEC));
  if (!state->release_event.IsValid()) return MakeErrnoError("eventfd failed");
  FF_ASSIGN_OR_RETURN(state->clone_namespace, CloneNamespace::Create());
  return std::unique_ptr<CloneProcess>(new CloneProcess(std::move(state)));
}

absl::Status CloneProcess::Restore(const RestoreRequest& request) {
  FF_CHECK(!state_->tracer.joinable());
  absl::Status status = ValidateDescriptor(request.descriptor);
  if (status.ok())
    status = CheckPlatformCompatible(request.descriptor.platform(), DetectPlatform());
  if (status.ok()) status = state_->RunTracer(request);
  if (!status.ok()) Kill();
  return status;
}

absl::Status CloneProcess::Release(std::span<const std::byte> reply, int attached_fd) {
  eventfd_write(state_->release_event.Get(), 1);
  if (state_->tracer.joinable()) state_->tracer.join();
  const UniqueFd connection = std::move(state_->connection);
  return SendToProcess(connection.Get(), reply.data(), reply.size(), attached_fd);
}

absl::Status CloneProcess::CheckReopenedFiles() const {
  FF_RETURN_IF_ERROR(state_->directory_streams.CheckUse());
  FF_RETURN_IF_ERROR(state_->second_copies.CheckUse());
  return state_->reopened_files.CheckUnchanged();
}

const std::vector<int>& CloneProcess::GetServedFileIndexes() const {
  return state_->served_file_indexes;
}

pid_t CloneProcess::GetPid() const { return state_->pid; }

bool CloneProcess::HasExited() const { return HasProcessExited(state_->guest_pidfd.Get()); }

const CloneNamespace& CloneProcess::GetNamespace() const { return *state_->clone_namespace; }

void CloneProcess::Kill() { state_->clone_namespace->Kill(); }

void CloneProcess::KillAndWaitForSignals() { state_->KillAndWaitForSignals(); }

int CloneProcess::WaitForExit() { return state_->clone_namespace->WaitForGuest().wait_status; }

}  // namespace flockfork
