#include "checkpoint/files/channel_capture.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/unix_diag.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

#include "base/peer_identity.h"
#include "checkpoint/refusal.h"

namespace flockfork {
namespace {

// The two ends of a channel. A null end is closed or belongs to another process.
using Ends = std::array<const GuestFile*, 2>;

int GetSocketOption(int fd, int option) {
  int value = -1;
  socklen_t size = sizeof value;
  getsockopt(fd, SOL_SOCKET, option, &value, &size);
  return value;
}

bool IsUnnamedUnixSocket(const GuestFile& file) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  return getsockname(file.fd.Get(), reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         address.sun_family == AF_UNIX && size == sizeof address.sun_family;
}

int PollNow(const GuestFile& file) {
  pollfd entry{.fd = file.fd.Get(), .events = POLLIN | POLLRDHUP};
  poll(&entry, 1, 0);
  return entry.revents;
}

bool IsOtherEndClosed(const GuestFile& file) { return (PollNow(file) & (POLLHUP | POLLERR)) != 0; }

// Returns the inode of the socket's peer, or 0. Only sock_diag(7) tells it. The calling thread
// stays in the socket's network namespace, so it must be one that ends with the capture.
ino_t FindPeerInode(const GuestFile& file) {
  const UniqueFd network_namespace(ioctl(file.fd.Get(), SIOCGSKNS));
  setns(network_namespace.Get(), CLONE_NEWNET);
  const UniqueFd netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = AF_UNIX,
             .udiag_ino = static_cast<uint32_t>(file.status.st_ino),
             .udiag_show = UDIAG_SHOW_PEER,
             .udiag_cookie = {UINT32_MAX, UINT32_MAX}}};
  struct {
    nlmsghdr header;
    unix_diag_msg body;
    rtattr attribute;
    uint32_t peer_inode;
  } reply{};
  const bool has_peer = send(netlink.Get(), &request, sizeof request, 0) > 0 &&
                        recv(netlink.Get(), &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                        reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
                        reply.attribute.rta_type == UNIX_DIAG_PEER;
  return has_peer ? reply.peer_inode : 0;
}

std::string AllocateUnreadBytes(const GuestFile& file) {
  int unread_bytes = 0;
  ioctl(file.fd.Get(), FIONREAD, &unread_bytes);
  return std::string(unread_bytes, '\0');
}

absl::StatusOr<std::string> PeekPipe(const GuestFile& file, int capacity_bytes) {
  std::string data = AllocateUnreadBytes(file);
  if (data.empty()) return data;
  int fds[2];
  if (pipe2(fds, O_CLOEXEC | O_NONBLOCK) != 0) return MakeErrnoError("pipe2 failed");
  const UniqueFd read_end(fds[0]);
  const UniqueFd write_end(fds[1]);
  fcntl(write_end.Get(), F_SETPIPE_SZ, capacity_bytes);
  if (tee(file.fd.Get(), write_end.Get(), data.size(), SPLICE_F_NONBLOCK) != std::ssize(data) ||
      read(read_end.Get(), data.data(), data.size()) != std::ssize(data)) {
    return MakeRefusal("the unread data of %s cannot be copied", file.GetName());
  }
  return data;
}

absl::StatusOr<std::string> PeekSocket(const GuestFile& file, int socket_type) {
  std::string data = AllocateUnreadBytes(file);
  // FIONREAD is 0 for an empty datagram too.
  const bool has_datagram =
      socket_type != SOCK_STREAM && (PollNow(file) & (POLLIN | POLLRDHUP)) == POLLIN;
  if (data.empty() && !has_datagram) return data;
  iovec buffer{data.data(), data.size()};
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1};
  if (socket_type != SOCK_STREAM ||
      recvmsg(file.fd.Get(), &message, MSG_PEEK | MSG_DONTWAIT) != std::ssize(data) ||
      (message.msg_flags & MSG_CTRUNC) != 0) {
    return MakeRefusal("%s has unread datagrams or ancillary data; receive them before ff_fork",
                       file.GetName());
  }
  return data;
}

absl::StatusOr<proto::Channel> DescribePipe(const Ends& ends) {
  const GuestFile& any_end = ends[0] != nullptr ? *ends[0] : *ends[1];
  const int capacity_bytes = fcntl(any_end.fd.Get(), F_GETPIPE_SZ);
  proto::Channel channel;
  channel.set_pipe_capacity_bytes(capacity_bytes);
  std::string& data = *channel.add_unread_data();
  channel.add_unread_data();
  if (ends[0] != nullptr) {
    FF_ASSIGN_OR_RETURN(data, PeekPipe(*ends[0], capacity_bytes));
  }
  return channel;
}

absl::StatusOr<proto::Channel> DescribeSocketPair(const Ends& ends) {
  const int socket_type = GetSocketOption(ends[0]->fd.Get(), SO_TYPE);
  proto::Channel channel;
  channel.set_socket_type(socket_type);
  for (const GuestFile* end : ends) {
    std::string& data = *channel.add_unread_data();
    if (end == nullptr) continue;
    if (ends[1] != nullptr && (PollNow(*end) & POLLRDHUP) != 0) {
      return MakeRefusal("%s is shut down in one direction", end->GetName());
    }
    FF_ASSIGN_OR_RETURN(data, PeekSocket(*end, socket_type));
  }
  return channel;
}

std::vector<Ends> FindPipes(std::span<const GuestFile> files) {
  std::map<ino_t, Ends> ends_by_inode;
  for (const GuestFile& file : files) {
    if (file.path.starts_with("pipe:") && file.IsReadable() != file.IsWritable()) {
      ends_by_inode[file.status.st_ino][file.IsWritable() ? 1 : 0] = &file;
    }
  }
  std::vector<Ends> pipes;
  for (const auto& [inode, ends] : ends_by_inode) {
    const bool has_both_ends = ends[0] != nullptr && ends[1] != nullptr;
    const GuestFile& any_end = ends[0] != nullptr ? *ends[0] : *ends[1];
    // Standard output whose reader has gone is still the clone's standard output.
    const bool is_output = any_end.HasNumber(STDOUT_FILENO) || any_end.HasNumber(STDERR_FILENO);
    if (has_both_ends || (!is_output && IsOtherEndClosed(any_end))) pipes.push_back(ends);
  }
  return pipes;
}

std::vector<Ends> FindSocketPairs(std::span<const GuestFile> files) {
  std::map<ino_t, const GuestFile*> sockets;
  for (const GuestFile& file : files) {
    if (IsUnnamedUnixSocket(file) && !IsDaemonConnection(file)) sockets[file.status.st_ino] = &file;
  }
  std::vector<Ends> pairs;
  for (const auto& [inode, file] : sockets) {
    const ino_t peer_inode = FindPeerInode(*file);
    const bool is_output = file->HasNumber(STDOUT_FILENO) || file->HasNumber(STDERR_FILENO);
    if (sockets.contains(peer_inode)) {
      if (inode < peer_inode) pairs.push_back({file, sockets.at(peer_inode)});
    } else if (peer_inode == 0 && !is_output && IsOtherEndClosed(*file)) {
      pairs.push_back({file, nullptr});
    }
  }
  return pairs;
}

}  // namespace

bool IsDaemonConnection(const GuestFile& file) {
  if (!IsUnnamedUnixSocket(file) || GetSocketOption(file.fd.Get(), SO_TYPE) != SOCK_STREAM) {
    return false;
  }
  const absl::StatusOr<PeerIdentity> peer = GetPeerIdentity(file.fd.Get());
  const bool is_unconnected = peer.ok() && peer->uid == static_cast<uid_t>(-1);
  return is_unconnected || (peer.ok() && peer->pid == getpid());
}

absl::StatusOr<ChannelEnds> DescribeChannels(std::span<const GuestFile> files,
                                             proto::Descriptor& descriptor) {
  ChannelEnds channel_ends;
  const auto add_channel = [&](const Ends& ends, absl::StatusOr<proto::Channel> channel) {
    if (!channel.ok()) return channel.status();
    for (uint32_t end_index = 0; end_index < ends.size(); ++end_index) {
      if (ends[end_index] == nullptr) continue;
      if ((ends[end_index]->flags & O_ASYNC) != 0 &&
          fcntl(ends[end_index]->fd.Get(), F_GETOWN) != 0) {
        return MakeRefusal(
            "%s has O_ASYNC, and would raise no signal in a clone; clear that flag before ff_fork",
            ends[end_index]->GetName());
      }
      proto::OpenFile::ChannelEnd& end = channel_ends[ends[end_index]];
      end.set_channel_index(descriptor.channels_size());
      end.set_end_index(end_index);
    }
    *descriptor.add_channels() = *std::move(channel);
    return absl::OkStatus();
  };
  for (const Ends& ends : FindPipes(files)) {
    FF_RETURN_IF_ERROR(add_channel(ends, DescribePipe(ends)));
  }
  for (const Ends& ends : FindSocketPairs(files)) {
    FF_RETURN_IF_ERROR(add_channel(ends, DescribeSocketPair(ends)));
  }
  return channel_ends;
}

}  // namespace flockfork
