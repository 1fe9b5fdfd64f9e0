#include "local/daemon_startup.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include <array>
#include <csignal>
#include <map>

#include "base/text_file.h"
#include "local/private_socket.h"
#include "system/service_notification.h"

namespace flockfork {
namespace {

constexpr int kExitCheckIntervalMs = 100;
constexpr size_t kQuotedLineCount = 5;

std::string DescribeFailure(const Node& node, const std::string& problem) {
  const std::string log = ReadTextFile(node.GetLogPath()).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(log, '\n', absl::SkipEmpty());
  const auto line_count = static_cast<ptrdiff_t>(std::min(lines.size(), kQuotedLineCount));
  return absl::StrFormat("%s %s; its log ends with:\n%s", node.name, problem,
                         absl::StrJoin(lines.end() - line_count, lines.end(), "\n"));
}

// Removes the sender of each queued readiness message from `pending_nodes`.
void ConsumeNotifications(int notify_fd, std::map<pid_t, Node>& pending_nodes) {
  while (true) {
    std::array<char, 256> text{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
    iovec buffer{text.data(), text.size()};
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size_bytes = recvmsg(notify_fd, &message, MSG_DONTWAIT);
    if (size_bytes < 0) return;
    if (!std::string_view(text.data(), size_bytes).starts_with(kReadyNotification)) continue;
    ucred sender{};
    std::memcpy(&sender, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof sender);
    pending_nodes.erase(sender.pid);
  }
}

}  // namespace

absl::Status StartDaemons(const RunningPool& pool, const std::vector<Node>& nodes,
                          Duration timeout) {
  const std::filesystem::path notify_path = nodes.at(0).directory / "ready.sock";
  FF_ASSIGN_OR_RETURN(const UniqueFd notify_socket, BindPrivateSocket(notify_path, SOCK_DGRAM));
  const absl::Cleanup remove_socket = [&] { unlink(notify_path.c_str()); };
  const int is_enabled = 1;
  setsockopt(notify_socket.Get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof is_enabled);

  std::map<pid_t, Node> pending_nodes;
  for (const Node& node : nodes) {
    FF_ASSIGN_OR_RETURN(const pid_t pid, pool.StartDaemon(node, notify_path));
    pending_nodes.emplace(pid, node);
  }
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    pollfd notification{notify_socket.Get(), POLLIN};
    poll(&notification, 1, kExitCheckIntervalMs);
    ConsumeNotifications(notify_socket.Get(), pending_nodes);
    if (pending_nodes.empty()) return absl::OkStatus();
    for (const auto& [pid, node] : pending_nodes) {
      if (kill(pid, 0) != 0) return absl::AbortedError(DescribeFailure(node, "has exited"));
    }
    if (Clock::now() > deadline) {
      return absl::DeadlineExceededError(DescribeFailure(
          pending_nodes.begin()->second, absl::StrCat("is not ready after ", timeout / 1s, " s")));
    }
  }
}

}  // namespace flockfork
