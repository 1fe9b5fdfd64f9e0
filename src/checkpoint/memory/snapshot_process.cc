#include "checkpoint/memory/snapshot_process.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <cstring>

#include "base/fd_wait.h"
#include "base/file_io.h"
#include "base/pidfd.h"
#include "base/pipe.h"
#include "checkpoint/agent/agent_client.h"
#include "checkpoint/confinement/confinement.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

using agent_protocol::Opcode;

// The snapshot of a clone can wait for a page as long as the clone itself. Any other answers at
// once, and must not hold up a thread of the daemon.
constexpr Duration kClonePopulateTimeout = 10min;
constexpr Duration kPopulateTimeout = 5s;
constexpr Duration kMaxExitDuration = 5s;

}  // namespace

absl::StatusOr<std::shared_ptr<SnapshotProcess>> SnapshotProcess::StartFork(int connection_fd) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateProcessSocketPair());
  const agent_protocol::Command command{Opcode::kCreateSnapshot};
  FF_RETURN_IF_ERROR(SendToProcess(connection_fd, &command, sizeof command, sockets.remote.Get()));
  return std::shared_ptr<SnapshotProcess>(new SnapshotProcess(std::move(sockets.local)));
}

absl::Status SnapshotProcess::WaitForFork(int connection_fd, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto error, ReceiveMessage<uint64_t>(connection_fd, deadline));
  if (error != 0) {
    return absl::ResourceExhaustedError(absl::StrCat("the guest could not fork(2) its snapshot: ",
                                                     std::strerror(static_cast<int>(-error))));
  }
  return absl::OkStatus();
}

// Closing the socket is enough unless the process is stopped or waits for a page.
SnapshotProcess::~SnapshotProcess() {
  if (pidfd_.IsValid()) KillProcess(pidfd_.Get());
}

absl::Status SnapshotProcess::Open(const PeerIdentity& guest, const proto::Descriptor& descriptor,
                                   bool is_clone, TimePoint deadline) {
  populate_timeout_ = is_clone ? kClonePopulateTimeout : kPopulateTimeout;
  {
    const absl::MutexLock lock(&call_mutex_);
    FF_ASSIGN_OR_RETURN(pid_, IdentifyAgent(socket_.Get(), deadline));
  }
  FF_ASSIGN_OR_RETURN(UniqueFd pidfd, OpenPidfd(pid_));
  FF_ASSIGN_OR_RETURN(memory_, OpenProcFile(pid_, "mem", O_RDWR));
  FF_RETURN_IF_ERROR(CheckSnapshotIdentity(guest, descriptor, pid_));
  FF_RETURN_IF_ERROR(CheckAlive(deadline));
  pidfd_ = std::move(pidfd);
  return absl::OkStatus();
}

absl::Status SnapshotProcess::CheckAlive(TimePoint deadline) {
  const absl::MutexLock lock(&call_mutex_);
  FF_ASSIGN_OR_RETURN(const pid_t pid, IdentifyAgent(socket_.Get(), deadline));
  if (pid != pid_) return absl::InvalidArgumentError("the snapshot process was replaced");
  return absl::OkStatus();
}

// A killed process frees its memory before it closes its socket, so this waits for either an answer
// or the end.
bool SnapshotProcess::IsConnectionClosed(TimePoint deadline) {
  CheckAlive(std::min(deadline, Clock::now() + kMaxExitDuration)).IgnoreError();
  return WaitForFdEvents(socket_.Get(), POLLRDHUP, Clock::now());
}

bool SnapshotProcess::HasExited() const { return HasProcessExited(pidfd_.Get()); }

absl::StatusOr<UniqueFd> SnapshotProcess::OpenPath(const std::string& path, TimePoint deadline) {
  const absl::MutexLock lock(&call_mutex_);
  const auto open_path = [&](const std::string& name) -> absl::StatusOr<int64_t> {
    const agent_protocol::Command command{Opcode::kOpenPath, 0, name.size() + 1};
    FF_RETURN_IF_ERROR(SendToProcess(socket_.Get(), &command, sizeof command));
    FF_RETURN_IF_ERROR(SendToProcess(socket_.Get(), name.c_str(), command.size_bytes));
    return ReceiveMessage<int64_t>(socket_.Get(), deadline);
  };
  FF_ASSIGN_OR_RETURN(const int64_t fd, open_path(path));
  if (fd < 0) {
    return absl::NotFoundError(absl::StrFormat("the process cannot open %s: result=%d", path, fd));
  }
  absl::StatusOr<UniqueFd> file = OpenProcFile(pid_, absl::StrCat("fd/", fd), O_PATH);
  FF_RETURN_IF_ERROR(open_path("").status());
  if (HasExited()) return absl::AbortedError("the snapshot process has ended");
  return file;
}

absl::StatusOr<std::string> SnapshotProcess::ReadKernelPage(uint64_t address, TimePoint deadline) {
  const absl::MutexLock lock(&call_mutex_);
  FF_ASSIGN_OR_RETURN(const Pipe pipe, CreatePipe());
  fcntl(pipe.read_end.Get(), F_SETFL, O_NONBLOCK);
  const agent_protocol::Command command{Opcode::kWriteRange, address, kPageSize};
  FF_RETURN_IF_ERROR(SendToProcess(socket_.Get(), &command, sizeof command, pipe.write_end.Get()));
  FF_RETURN_IF_ERROR(ReceiveMessage<int64_t>(socket_.Get(), deadline).status());
  std::string page(kPageSize, '\0');
  page.resize(std::max<ssize_t>(0, read(pipe.read_end.Get(), page.data(), page.size())));
  return page;
}

// Only smaps has the flags, and it inspects every resident page, which takes 40 ms per GiB. So they
// are read from a child of the snapshot that inherits just the start of each large mapping.
absl::StatusOr<std::vector<ProcMapping>> SnapshotProcess::ReadMappingFlags(
    std::span<const AddressRange> large_ranges, TimePoint deadline) {
  const absl::MutexLock lock(&call_mutex_);
  for (const AddressRange& range : large_ranges) {
    const uint64_t start = RoundUp(range.address + 1, kHugePageSize);  // Splits no huge page.
    const agent_protocol::Command command{Opcode::kExcludeFromProbe, start, range.GetEnd() - start};
    FF_RETURN_IF_ERROR(CallAgent<int64_t>(socket_.Get(), command, deadline).status());
  }
  FF_RETURN_IF_ERROR(CallAgent<int64_t>(socket_.Get(), {Opcode::kForkProbe}, deadline).status());
  FF_ASSIGN_OR_RETURN(const std::string children,
                      ReadProcFile(pid_, absl::StrCat("task/", pid_, "/children")));
  // The fork fails if the guest is at its limit of processes.
  return ReadMappings(children.empty() ? pid_ : static_cast<pid_t>(ParseNumber(children)), "smaps");
}

absl::Status SnapshotProcess::HoldAtExit(uid_t uid, RangeSet ranges) {
  FF_ASSIGN_OR_RETURN(exit_hold_, SnapshotExitHold::Create(pid_, pidfd_.Get(), memory_.Get(), uid,
                                                           std::move(ranges)));
  return absl::OkStatus();
}

absl::StatusOr<std::vector<UniqueFd>> SnapshotProcess::HoldPages(std::span<const PageHold> holds) {
  const absl::MutexLock lock(&hold_mutexes_[hold_call_count_++ % hold_mutexes_.size()]);
  if (!can_hold_pages_) return absl::UnavailableError("the snapshot process cannot hold pages");
  auto pipes = RequestPageHolds(socket_.Get(), holds);
  if (absl::IsDeadlineExceeded(pipes.status())) can_hold_pages_ = false;
  return pipes;
}

void SnapshotProcess::MakeIdle(std::span<const AddressRange> released_ranges) {
  if (exit_hold_ != nullptr) exit_hold_->ReleaseProcess();
  if (!RaiseOomScore() || !SendUnmapCommands(released_ranges)) KillProcess(pidfd_.Get());
}

bool SnapshotProcess::RaiseOomScore() const {
  constexpr std::string_view kMaxScore = "1000";
  const absl::StatusOr<UniqueFd> file = OpenProcFile(pid_, "oom_score_adj", O_WRONLY);
  return file.ok() && !HasProcessExited(pidfd_.Get()) &&
         write(file->Get(), kMaxScore.data(), kMaxScore.size()) > 0;
}

bool SnapshotProcess::SendUnmapCommands(std::span<const AddressRange> ranges) {
  std::vector<agent_protocol::Command> commands;
  for (const AddressRange& range : ranges) {
    commands.push_back({Opcode::kUnmap, range.address, range.size_bytes});
  }
  const auto bytes = std::as_bytes(std::span(commands));
  const ssize_t sent_bytes =
      send(socket_.Get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  return sent_bytes == std::ssize(bytes);
}

absl::Status SnapshotProcess::Populate(AddressRange range) {
  const absl::MutexLock lock(&call_mutex_);
  const absl::StatusOr<int64_t> error =
      CallAgent<int64_t>(socket_.Get(), {Opcode::kPopulate, range.address, range.size_bytes},
                         Clock::now() + populate_timeout_);
  if (!error.ok()) {
    shutdown(socket_.Get(), SHUT_RDWR);  // A late answer must not pass for that of the next call.
    return absl::DataLossError(absl::StrFormat("the snapshot process %d has ended", pid_));
  }
  if (*error == 0) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat("%d bytes at address %#x of the snapshot are lost",
                                             range.size_bytes, range.address));
}

size_t SnapshotProcess::ReadResidentBytes(uint64_t address,
                                          std::span<std::byte> destination) const {
  return ReadAvailableBytes(memory_.Get(), address, destination);
}

absl::Status SnapshotProcess::WriteWord(uint64_t address, uint64_t word) {
  return WriteFullyAt(memory_.Get(), address, std::as_bytes(std::span(&word, 1)));
}

// process_vm_readv(2) would pin the pages, which breaks copy-on-write and doubles the memory.
absl::Status SnapshotProcess::ReadBytes(uint64_t offset, std::span<std::byte> destination) {
  const size_t read_bytes = ReadAvailableBytes(memory_.Get(), offset, destination);
  absl::Status integrity = exit_hold_ ? exit_hold_->CheckMemoryIsIntact() : absl::OkStatus();
  if ((read_bytes == destination.size() && integrity.ok()) ||
      (exit_hold_ && exit_hold_->ReadCopy(offset, destination))) {
    return absl::OkStatus();
  }
  if (!integrity.ok()) return integrity;
  // A read of /proc/PID/mem does not wait for a page that a clone has not fetched yet.
  const std::span<std::byte> rest = destination.subspan(read_bytes);
  FF_RETURN_IF_ERROR(Populate({offset + read_bytes, rest.size()}));
  if (ReadAvailableBytes(memory_.Get(), offset + read_bytes, rest) == rest.size()) {
    return absl::OkStatus();
  }
  return absl::DataLossError(
      absl::StrFormat("reading address %#x of the snapshot failed", offset + read_bytes));
}

}  // namespace flockfork
