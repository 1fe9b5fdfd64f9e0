#include "cluster/guest_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <fstream>
#include <thread>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/socket_io.h"
#include "base/text_file.h"
#include "base/url_redaction.h"
#include "cluster/guest_error.h"
#include "protocol/index_id.h"
#include "system/kernel_version.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// struct pidfd_info of Linux 6.15, which Debian 12's headers predate.
struct PidfdInfo {
  static constexpr uint64_t kExitMask = 1 << 3;

  uint64_t mask = kExitMask;
  std::array<uint32_t, 13> identifiers{};
  int32_t exit_code = 0;
};
constexpr auto kPidfdGetInfo = _IOWR(0xFF, 11, PidfdInfo);
constexpr int kPeerPidfdOption = 77;  // SO_PEERPIDFD of Linux 6.5.

// Field numbers of proc_pid_stat(5).
constexpr size_t kStartTimeField = 22;
constexpr size_t kExitCodeField = 52;

absl::Status MakeExitedError(pid_t pid) {
  return MakeGuestError(
      EPERM, absl::StrFormat("process %d, which opened the connection, has exited", pid));
}

absl::Status MakeDescriptorLimitError() {
  return MakeGuestError(EMFILE, "flockforkd is at its limit of descriptors");
}

bool HasTwoFreeDescriptors(int open_fd) {
  const UniqueFd first(fcntl(open_fd, F_DUPFD_CLOEXEC, 0));
  return UniqueFd(fcntl(open_fd, F_DUPFD_CLOEXEC, 0)).IsValid();
}

absl::StatusOr<UniqueFd> OpenPeerPidfd(int socket_fd, const PeerIdentity& peer) {
  int peer_pidfd = -1;
  socklen_t size = sizeof peer_pidfd;
  // The wait is bounded, because waiting connections can hold all descriptors.
  for (const TimePoint deadline = Clock::now() + 5s;; std::this_thread::sleep_for(10ms)) {
    if (getsockopt(socket_fd, SOL_SOCKET, kPeerPidfdOption, &peer_pidfd, &size) == 0) {
      return UniqueFd(peer_pidfd);
    }
    if (errno == ENOPROTOOPT && !HasTwoFreeDescriptors(socket_fd)) errno = EMFILE;
    if (errno != EMFILE || Clock::now() >= deadline) break;
  }
  if (errno == ESRCH || errno == EINVAL) return MakeExitedError(peer.pid);
  if (errno == EMFILE) return MakeDescriptorLimitError();
  if (errno != ENOPROTOOPT) return MakeErrnoError("getsockopt(SO_PEERPIDFD) failed");

  // The PID may have been reused while the connection waited for accept(2). This excludes
  // the processes of other users, and MayActAs the rest.
  FF_ASSIGN_OR_RETURN(UniqueFd pidfd, OpenPidfd(peer.pid));
  FF_ASSIGN_OR_RETURN(const std::string status, ReadProcFile(peer.pid, "status"));
  for (const absl::string_view uid : SplitWords(FindField(status, "Uid"))) {
    if (peer.MayAccess(ParseNumber(uid))) return pidfd;
  }
  return MakeExitedError(peer.pid);
}

// Sends a byte, and returns the ID that the kernel reports for the process that echoes it.
absl::StatusOr<pid_t> IdentifySender(int socket_fd, TimePoint deadline) {
  const auto set_credential_passing = [socket_fd](int value) {
    setsockopt(socket_fd, SOL_SOCKET, SO_PASSCRED, &value, sizeof value);
  };
  set_credential_passing(1);
  const absl::Cleanup reset = [&] { set_credential_passing(0); };
  char token = 0;
  SendAll(socket_fd, &token, sizeof token);  // After a failure, recvmsg(2) fails too.
  if (!WaitForFdEvents(socket_fd, POLLIN, deadline)) {
    return absl::DeadlineExceededError("fork(2) and its handlers timed out; raise timeout_ms");
  }
  iovec data{&token, sizeof token};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(ucred))] = {};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const cmsghdr* header =
      recvmsg(socket_fd, &message, MSG_DONTWAIT) == 1 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header == nullptr || header->cmsg_type != SCM_CREDENTIALS) {
    return MakeGuestError(ECHILD, "the fork(2) child ended before its capture");
  }
  ucred credentials{};
  std::memcpy(&credentials, CMSG_DATA(header), sizeof credentials);
  return credentials.pid;
}

std::string ReadCommand(pid_t pid) {
  constexpr size_t kMaxCommandBytes = 200;
  std::string arguments(size_t{16} << 10, '\0');  // Includes the end of a long password.
  std::ifstream file(absl::StrFormat("/proc/%d/cmdline", pid));
  arguments.resize(file.read(arguments.data(), std::ssize(arguments)).gcount());
  std::ranges::replace(arguments, '\0', ' ');
  arguments = RedactUrl(arguments).substr(0, kMaxCommandBytes);
  // Listings print the command, so it must not carry terminal control sequences.
  std::ranges::replace_if(
      arguments, [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return std::string(absl::StripTrailingAsciiWhitespace(arguments));
}

std::string ReadIndexId(pid_t pid) {
  const std::string environment = ReadProcFile(pid, "environ").value_or("");
  for (absl::string_view entry : absl::StrSplit(environment, '\0')) {
    if (absl::ConsumePrefix(&entry, kIndexIdVariable) && absl::ConsumePrefix(&entry, "=")) {
      return std::string(entry);
    }
  }
  return "";
}

}  // namespace

absl::StatusOr<TimePoint> FlushAcceptQueue(const std::string& socket_path, TimePoint deadline) {
  if (!IsKernelOlderThan(6, 5)) return TimePoint::min();
  UniqueFd connection;
  const int error = ConnectUnixSocket(socket_path.c_str(), connection);
  if (error == -ENOENT || error == -ECONNREFUSED) return Clock::now();
  if (error != 0) return absl::ErrnoToStatus(-error, "connecting to " + socket_path);
  shutdown(connection.Get(), SHUT_WR);
  if (WaitForFdEvents(connection.Get(), POLLIN, deadline)) return Clock::now();
  return absl::DeadlineExceededError(socket_path + " accepts no connection");
}

absl::StatusOr<GuestProcess> GuestProcess::Create(const PeerIdentity& peer, UniqueFd pidfd) {
  auto namespaces = ListPidNamespaces(peer.pid);
  if (absl::IsResourceExhausted(namespaces.status())) return MakeDescriptorLimitError();
  GuestProcess process(peer, std::move(pidfd));
  if (namespaces.ok()) process.pid_namespaces_ = *std::move(namespaces);
  return process;
}

absl::StatusOr<GuestProcess> GuestProcess::OpenPeer(int socket_fd, const PeerIdentity& peer) {
  FF_ASSIGN_OR_RETURN(UniqueFd pidfd, OpenPeerPidfd(socket_fd, peer));
  return Create(peer, std::move(pidfd));
}

absl::StatusOr<GuestProcess> GuestProcess::OpenByPid(const PeerIdentity& identity) {
  FF_ASSIGN_OR_RETURN(UniqueFd pidfd, OpenPidfd(identity.pid));
  return Create(identity, std::move(pidfd));
}

absl::StatusOr<GuestProcess> GuestProcess::IdentifyChild(int socket_fd, TimePoint deadline) const {
  FF_ASSIGN_OR_RETURN(const pid_t child_pid, IdentifySender(socket_fd, deadline));
  FF_ASSIGN_OR_RETURN(UniqueFd child_pidfd, OpenPidfd(child_pid));
  FF_ASSIGN_OR_RETURN(const std::string status, ReadProcFile(child_pid, "status"));
  if (FindField(status, "PPid") != absl::StrCat(pid)) {
    return MakeGuestError(
        EPERM, absl::StrFormat("process %d is not a child of process %d", child_pid, pid));
  }
  return Create({child_pid, uid, gid}, std::move(child_pidfd));
}

absl::Status GuestProcess::CheckIsRunning() const {
  return HasProcessExited(GetPidfd()) ? MakeExitedError(pid) : absl::OkStatus();
}

bool GuestProcess::IsSameProcess(const GuestProcess& other) const {
  return pid == other.pid && CheckIsRunning().ok() && other.CheckIsRunning().ok();
}

std::vector<ino_t> GuestProcess::ListNamespaces() const {
  return CheckIsRunning().ok() ? pid_namespaces_ : std::vector<ino_t>();
}

absl::StatusOr<GuestSummary> ReadGuestSummary(pid_t pid) {
  FF_ASSIGN_OR_RETURN(const std::string status, ReadProcFile(pid, "status"));
  GuestSummary summary{.name = std::string(FindField(status, "Name")),
                       .command = ReadCommand(pid),
                       .index_id = ReadIndexId(pid)};
  for (const char* key : {"VmRSS", "VmSwap"}) {
    uint64_t kibibytes = 0;
    if (absl::SimpleAtoi(absl::StripSuffix(FindField(status, key), "kB"), &kibibytes)) {
      summary.memory_bytes += kibibytes << 10;
    }
  }
  return summary;
}

absl::StatusOr<GuestSummary> GuestProcess::ReadSummary() const {
  FF_ASSIGN_OR_RETURN(GuestSummary summary, ReadGuestSummary(pid));
  FF_RETURN_IF_ERROR(CheckIsRunning());
  return summary;
}

absl::StatusOr<std::string> GuestProcess::ReadStartId() const {
  FF_ASSIGN_OR_RETURN(std::string start_id, ReadProcessStartId(pid));
  FF_RETURN_IF_ERROR(CheckIsRunning());
  return start_id;
}

absl::StatusOr<std::string> ReadProcessStartId(pid_t pid) {
  FF_ASSIGN_OR_RETURN(const std::string boot_id, ReadTextFile("/proc/sys/kernel/random/boot_id"));
  FF_ASSIGN_OR_RETURN(const std::string stat, ReadProcFile(pid, "stat"));
  return absl::StrCat(absl::StripAsciiWhitespace(boot_id), "/",
                      ParseStatField(stat, kStartTimeField));
}

std::optional<int> GuestProcess::ReadExitStatus() const {
  // Signal 0 succeeds until the process is reaped, and until then `pid` names its zombie.
  if (const auto stat = ReadProcFile(pid, "stat");
      stat.ok() && syscall(SYS_pidfd_send_signal, GetPidfd(), 0, nullptr, 0) == 0) {
    return static_cast<int>(ParseStatField(*stat, kExitCodeField));
  }
  if (PidfdInfo info;
      ioctl(GetPidfd(), kPidfdGetInfo, &info) == 0 && (info.mask & PidfdInfo::kExitMask) != 0) {
    return info.exit_code;
  }
  return std::nullopt;
}

}  // namespace flockfork
