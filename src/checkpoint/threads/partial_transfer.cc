#include "checkpoint/threads/partial_transfer.h"

#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <climits>

#include "base/pidfd.h"
#include "checkpoint/agent/trampoline_frame.h"
#include "checkpoint/agent/trampolines.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

struct TransferFrame {
  uint64_t total_bytes;
  uint64_t return_address;
  uint64_t original_arguments[6];
  // The next call is number(fd, address, size_bytes, flags, 0, 0).
  uint64_t number;
  uint64_t address;
  uint64_t size_bytes;
  uint64_t flags;  // The count of sendfile(2).
  // The array of iovec that follows that call.
  uint64_t vector_address;
  uint64_t vector_count;
  pollfd poll_entry;  // Has no events unless the descriptor is a socket.
  int32_t timeout_ms;
  int32_t readable_bytes;
};

constexpr size_t kRedZoneBytes = 128;
static_assert(sizeof(TransferFrame) + kRedZoneBytes == FF_TRANSFER_FRAME_BYTES &&
              offsetof(TransferFrame, original_arguments) == FF_TRANSFER_ORIGINAL_ARGUMENTS &&
              offsetof(TransferFrame, number) == FF_TRANSFER_NEXT_CALL &&
              offsetof(TransferFrame, vector_address) == FF_TRANSFER_VECTOR &&
              offsetof(TransferFrame, poll_entry) == FF_TRANSFER_POLL_ENTRY &&
              offsetof(TransferFrame, timeout_ms) == FF_TRANSFER_TIMEOUT_MS &&
              offsetof(TransferFrame, readable_bytes) == FF_TRANSFER_READABLE_BYTES);

// Returns the frame for the whole of the thread's call, if that waits for all its bytes.
std::optional<TransferFrame> DescribeCall(const Tracee& tracee, const user_regs_struct& registers) {
  TransferFrame frame{.return_address = registers.rip,
                      .original_arguments = {registers.rdi, registers.rsi, registers.rdx,
                                             registers.r10, registers.r8, registers.r9},
                      .number = registers.orig_rax,
                      .address = registers.rsi,
                      .size_bytes = registers.rdx,
                      .flags = registers.r10,
                      .poll_entry = {.fd = static_cast<int>(registers.rdi)}};
  if (frame.number == SYS_writev || (frame.number == SYS_pwritev2 && registers.r10 == UINT64_MAX &&
                                     static_cast<int>(registers.r9) == 0)) {
    frame.number = SYS_write;
    frame.vector_address = registers.rsi;
    frame.vector_count = static_cast<uint32_t>(std::exchange(frame.size_bytes, 0));
  } else if (frame.number == SYS_sendmsg || frame.number == SYS_recvmsg) {
    msghdr message{};
    if (!tracee.ReadMemory(registers.rsi, &message, sizeof message).ok()) return std::nullopt;
    // recvfrom(2) would discard control messages.
    if (frame.number == SYS_recvmsg && message.msg_control != nullptr) return std::nullopt;
    frame.number = frame.number == SYS_sendmsg ? SYS_sendto : SYS_recvfrom;
    frame.flags = std::exchange(frame.size_bytes, 0);
    frame.vector_address = reinterpret_cast<uint64_t>(message.msg_iov);
    frame.vector_count = message.msg_iovlen;
  }
  const int flags = static_cast<int>(frame.flags) & ~(MSG_NOSIGNAL | MSG_CMSG_CLOEXEC);
  const bool waits_for_all =
      frame.number == SYS_write || frame.number == SYS_sendfile ||
      (frame.number == SYS_sendto &&
       (flags & (MSG_DONTWAIT | MSG_FASTOPEN | MSG_OOB | MSG_ZEROCOPY)) == 0) ||
      (frame.number == SYS_recvfrom && flags == MSG_WAITALL);
  return waits_for_all ? std::optional(frame) : std::nullopt;
}

// Counts `size_bytes` as transferred. Returns whether bytes remain.
bool AdvanceTransfer(const Tracee& tracee, uint64_t size_bytes, TransferFrame& frame) {
  frame.total_bytes += size_bytes;
  if (frame.number == SYS_sendfile) return (frame.flags -= size_bytes) > 0;
  while (size_bytes >= frame.size_bytes) {
    iovec buffer{};
    if (frame.vector_count-- == 0 ||
        !tracee.ReadMemory(frame.vector_address, &buffer, sizeof buffer).ok()) {
      return false;
    }
    frame.vector_address += sizeof buffer;
    frame.address = reinterpret_cast<uint64_t>(buffer.iov_base);
    size_bytes -= std::exchange(frame.size_bytes, buffer.iov_len);
  }
  frame.address += size_bytes;
  frame.size_bytes -= size_bytes;
  return true;
}

template <typename Value>
Value GetSocketOption(const UniqueFd& socket, int name) {
  Value value{};
  socklen_t size_bytes = sizeof value;
  getsockopt(socket.Get(), SOL_SOCKET, name, &value, &size_bytes);
  return value;
}

// A call that transfers no byte consumes the socket's error, which the total count cannot report.
// So the thread waits in poll(2) instead. Returns false if the call must not be continued.
bool PreparePoll(pid_t pid, TransferFrame& frame) {
  const int fd = frame.poll_entry.fd;
  if (!ReadProcLink(pid, absl::StrCat("fd/", fd)).value_or("").starts_with("socket:")) {
    return frame.number == SYS_write;
  }
  const absl::StatusOr<UniqueFd> pidfd = OpenPidfd(pid);
  if (!pidfd.ok()) return false;
  const absl::StatusOr<UniqueFd> socket = DuplicateRemoteFd(pidfd->Get(), fd);
  const bool is_receive = frame.number == SYS_recvfrom;
  if (!socket.ok() || (fcntl(socket->Get(), F_GETFL) & O_NONBLOCK) != 0 ||
      GetSocketOption<int>(*socket, SO_TYPE) != SOCK_STREAM ||
      (is_receive && GetSocketOption<int>(*socket, SO_RCVLOWAT) != 1)) {
    return false;
  }
  const auto timeout = GetSocketOption<timeval>(*socket, is_receive ? SO_RCVTIMEO : SO_SNDTIMEO);
  const int64_t timeout_ms =
      std::min<int64_t>(timeout.tv_sec, INT_MAX / 1000 - 1) * 1000 + (timeout.tv_usec + 999) / 1000;
  frame.timeout_ms = timeout_ms == 0 ? -1 : static_cast<int32_t>(timeout_ms);
  frame.poll_entry.events = is_receive ? POLLIN : POLLOUT;
  return true;
}

}  // namespace

bool IsBlockedInTransfer(pid_t pid, pid_t tid) {
  const std::string text = ReadProcFile(pid, absl::StrCat("task/", tid, "/syscall")).value_or("");
  const std::vector<absl::string_view> words = SplitWords(text);
  const auto parse_argument = [&](size_t index) {
    return ParseNumber(absl::StripPrefix(GetWord(words, index), "0x"), 16);
  };
  const user_regs_struct registers{.r10 = parse_argument(4),
                                   .rdx = parse_argument(3),
                                   .rsi = parse_argument(2),
                                   .orig_rax = ParseNumber(GetWord(words, 0))};
  if (!DescribeCall(Tracee(tid), registers)) return false;
  const std::string path = ReadProcLink(pid, absl::StrCat("fd/", parse_argument(1))).value_or("");
  return path.starts_with("pipe:") || path.starts_with("socket:");
}

std::optional<user_regs_struct> PrepareTransferContinuation(pid_t pid, const Tracee& tracee,
                                                            user_regs_struct registers,
                                                            uint64_t query_address) {
  if (static_cast<int64_t>(registers.rax) <= 0) return std::nullopt;
  std::optional<TransferFrame> frame = DescribeCall(tracee, registers);
  if (!frame) return std::nullopt;
  const std::string_view own_code(flockfork_transfer_trampoline, flockfork_transfer_trampoline_end);
  const uint64_t address = reinterpret_cast<uint64_t>(own_code.data()) +
                           (query_address - GetTrampolines().query_address);
  // A call that an earlier pause has continued keeps its frame.
  if (registers.rip - address >= own_code.size()) {
    registers.rsp -= FF_TRANSFER_FRAME_BYTES;
  } else if (!tracee.ReadMemory(registers.rsp, &*frame, sizeof *frame).ok()) {
    return std::nullopt;
  }
  std::string code(own_code.size(), '\0');
  if (!AdvanceTransfer(tracee, registers.rax, *frame) || !PreparePoll(pid, *frame) ||
      !tracee.ReadMemory(address, code.data(), code.size()).ok() || code != own_code ||
      !tracee.WriteMemory(registers.rsp, &*frame, sizeof *frame).ok()) {
    return std::nullopt;
  }
  registers.rip = address;
  return registers;
}

}  // namespace flockfork
