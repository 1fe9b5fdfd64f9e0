#include "restore/fd_table.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cstring>

#include "base/pidfd.h"
#include "process/process_socket.h"
#include "restore/init_protocol.h"

namespace flockfork {
namespace {

// The socket is writable only while few messages are unread.
constexpr int kMaxUnreceivedCount = 32;

}  // namespace

absl::StatusOr<FdTable> FdTable::Create(Restorer& restorer, int socket_fd, int pidfd,
                                        const proto::Descriptor& descriptor) {
  FdTable table(restorer, socket_fd, pidfd);

  // The socket moves to the lowest free number that the guest does not use.
  std::set<uint32_t> guest_numbers;
  for (const proto::OpenFile& file : descriptor.open_files()) {
    for (const proto::OpenFile::Number& number : file.numbers()) guest_numbers.insert(number.fd());
  }
  table.remote_socket_fd_ = init_protocol::kReferenceRingFd + 1;
  while (guest_numbers.contains(table.remote_socket_fd_)) ++table.remote_socket_fd_;
  table.used_numbers_ = {init_protocol::kReferenceRingFd, table.remote_socket_fd_};

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  SyscallProgram& program = restorer.GetProgram();
  program.AddCall("setrlimit", SYS_setrlimit, RLIMIT_NOFILE, restorer.PushValue(limit));
  program.AddCall("dup2", SYS_dup2, init_protocol::kSocketFd, table.remote_socket_fd_);
  table.CloseNumber(init_protocol::kSocketFd);
  return table;
}

int FdTable::AllocateNumber() {
  while (!used_numbers_.insert(lowest_candidate_).second) ++lowest_candidate_;
  return lowest_candidate_;
}

void FdTable::CloseNumber(int number) {
  restorer_.GetProgram().AddOptionalCall(SYS_close, number);
  used_numbers_.erase(number);
  lowest_candidate_ = std::min(lowest_candidate_, number);
}

absl::StatusOr<UniqueFd> FdTable::TakeFile(int number) {
  CloseNumber(number);
  return DuplicateRemoteFd(pidfd_, number);
}

absl::StatusOr<UniqueFd> FdTable::OpenFile(const std::string& path, int flags) {
  // On this host the path may lead to a FIFO or a terminal.
  restorer_.GetProgram().AddOptionalCall(SYS_open, restorer_.PushString(path),
                                         flags | O_NONBLOCK | O_NOCTTY);
  const int number = AllocateNumber();
  const absl::StatusOr<int64_t> result = restorer_.Run();
  CloseNumber(number);
  if (!result.ok()) return absl::AbortedError(result.status().message());
  if (*result >= 0) return DuplicateRemoteFd(pidfd_, number);
  return absl::NotFoundError(absl::StrFormat("the guest cannot open %s on this host: %s", path,
                                             std::strerror(static_cast<int>(-*result))));
}

absl::StatusOr<int> FdTable::SendFile(int fd) {
  if (++sent_count_ % kMaxUnreceivedCount == 0) FF_RETURN_IF_ERROR(restorer_.Run().status());
  const char byte = 0;
  FF_RETURN_IF_ERROR(SendToProcess(socket_fd_, &byte, 1, fd));
  const std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const iovec buffer{reinterpret_cast<void*>(restorer_.PushValue(byte)), 1};
  const msghdr message{.msg_iov = reinterpret_cast<iovec*>(restorer_.PushValue(buffer)),
                       .msg_iovlen = 1,
                       .msg_control = reinterpret_cast<void*>(restorer_.PushValue(control)),
                       .msg_controllen = control.size()};
  restorer_.GetProgram().AddCall("recvmsg", SYS_recvmsg, remote_socket_fd_,
                                 restorer_.PushValue(message), MSG_DONTWAIT);
  return AllocateNumber();
}

absl::Status FdTable::AddCallOnFile(const char* name, int64_t syscall_number, int fd) {
  FF_ASSIGN_OR_RETURN(const int number, SendFile(fd));
  restorer_.GetProgram().AddCall(name, syscall_number, number);
  CloseNumber(number);
  return absl::OkStatus();
}

absl::Status FdTable::InstallFile(int fd, const proto::OpenFile& description) {
  FF_ASSIGN_OR_RETURN(const int received_number, SendFile(fd));
  SyscallProgram& program = restorer_.GetProgram();
  bool keeps_received_number = false;
  for (const proto::OpenFile::Number& number : description.numbers()) {
    const auto guest_fd = static_cast<int>(number.fd());
    keeps_received_number |= guest_fd == received_number;
    used_numbers_.insert(guest_fd);
    program.AddCall("dup2", SYS_dup2, received_number, guest_fd);
    if (number.closes_on_exec()) program.AddCall("fcntl", SYS_fcntl, guest_fd, F_SETFD, FD_CLOEXEC);
  }
  if (!keeps_received_number) CloseNumber(received_number);
  return absl::OkStatus();
}

}  // namespace flockfork
