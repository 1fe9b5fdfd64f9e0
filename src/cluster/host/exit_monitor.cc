#include "cluster/host/exit_monitor.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/filter.h>
#include <linux/netlink.h>
#include <sched.h>
#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <cstring>
#include <thread>

#include "base/fd_wait.h"
#include "system/kernel_version.h"

namespace flockfork {
namespace {

constexpr uint32_t kPayloadOffset = NLMSG_HDRLEN + sizeof(cn_msg);
constexpr uint32_t kExitEvent = 0x80000000;  // The scope of PROC_EVENT_EXIT depends on the headers.
// A thread sends its event just after it has made the pidfd readable.
constexpr Duration kFirstEventTimeout = 1s;
constexpr Duration kNextEventTimeout = 100ms;

// The connector exists only in the initial network namespace, which a local pool's hosts have left.
UniqueFd OpenConnector() {
  UniqueFd connector;
  std::thread([&connector] {
    const UniqueFd initial_namespace(open("/proc/1/ns/net", O_RDONLY | O_CLOEXEC));
    setns(initial_namespace.Get(), CLONE_NEWNET);
    connector.Reset(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_CONNECTOR));
  }).join();
  return connector;
}

// Accepts the exits of the main thread of `pid`, and those of its other threads unless they are 0.
bool AttachFilter(int socket_fd, pid_t pid) {
  const auto load_field = [](uint32_t offset) -> sock_filter {
    return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kPayloadOffset + offset);
  };
  const auto compare_field = [](uint32_t value, uint8_t equal_offset,
                                uint8_t unequal_offset) -> sock_filter {
    return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(value), equal_offset, unequal_offset);
  };
  sock_filter instructions[] = {load_field(offsetof(proc_event, what)),
                                compare_field(kExitEvent, 0, 7),
                                load_field(offsetof(proc_event, event_data.exit.process_tgid)),
                                compare_field(pid, 0, 5),
                                load_field(offsetof(proc_event, event_data.exit.process_pid)),
                                compare_field(pid, 2, 0),
                                load_field(offsetof(proc_event, event_data.exit.exit_code)),
                                compare_field(0, 1, 0),
                                BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
                                BPF_STMT(BPF_RET | BPF_K, 0)};
  const sock_fprog program{std::size(instructions), instructions};
  return setsockopt(socket_fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

bool SendOperation(int socket_fd, proc_cn_mcast_op operation) {
  std::array<char, kPayloadOffset + sizeof operation> bytes{};
  const nlmsghdr header{.nlmsg_len = sizeof bytes, .nlmsg_type = NLMSG_DONE};
  const cn_msg message{.id = {CN_IDX_PROC, CN_VAL_PROC}, .len = sizeof operation};
  std::memcpy(bytes.data(), &header, sizeof header);
  std::memcpy(&bytes[NLMSG_HDRLEN], &message, sizeof message);
  std::memcpy(&bytes[kPayloadOffset], &operation, sizeof operation);
  return send(socket_fd, bytes.data(), bytes.size(), 0) > 0;
}

}  // namespace

ExitMonitor::ExitMonitor(pid_t pid) {
  if (!IsKernelOlderThan(6, 15)) return;
  UniqueFd connector = OpenConnector();
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = CN_IDX_PROC};
  if (AttachFilter(connector.Get(), pid) &&
      bind(connector.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      SendOperation(connector.Get(), PROC_CN_MCAST_LISTEN)) {
    socket_ = std::move(connector);
  }
}

ExitMonitor::~ExitMonitor() {
  if (socket_.IsValid()) SendOperation(socket_.Get(), PROC_CN_MCAST_IGNORE);
}

std::optional<int> ExitMonitor::ReadExitStatus() const {
  std::optional<int> wait_status;
  // The main thread can have exited with 0 before the process failed.
  while (socket_.IsValid() && wait_status.value_or(0) == 0 &&
         WaitForFdEvents(socket_.Get(), POLLIN,
                         Clock::now() + (wait_status ? kNextEventTimeout : kFirstEventTimeout))) {
    proc_event event{};
    std::array<char, kPayloadOffset + sizeof event> bytes{};
    if (recv(socket_.Get(), bytes.data(), bytes.size(), MSG_DONTWAIT) != sizeof bytes)
      return std::nullopt;
    std::memcpy(&event, &bytes[kPayloadOffset], sizeof event);
    wait_status = event.event_data.exit.exit_code;
  }
  return wait_status;
}

}  // namespace flockfork
