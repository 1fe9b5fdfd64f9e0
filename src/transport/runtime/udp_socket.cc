#include "transport/runtime/udp_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/status.h"

namespace flockfork {
namespace {

// A child of the previous daemon holds that daemon's socket until it calls execve(2) or exits.
constexpr Duration kBindTimeout = 5s;
constexpr Duration kBindRetryInterval = 20ms;
// The kernel doubles these, and uses the memory only while datagrams are queued.
constexpr int kReceiveBufferBytes = 24 << 20;
constexpr int kSendBufferBytes = 8 << 20;
constexpr Duration kMaxRetryDuration = 100ms;
constexpr size_t kReceiveMessageCount = 8;
constexpr size_t kReceiveMessageBytes = 64 << 10;

sockaddr_in ToSocketAddress(Endpoint endpoint) {
  return {.sin_family = AF_INET,
          .sin_port = htons(endpoint.port),
          .sin_addr = {htonl(endpoint.ipv4_address)}};
}

Endpoint FromSocketAddress(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

template <typename Value>
absl::Status SetOption(int fd, int level, int option, const Value& value) {
  if (setsockopt(fd, level, option, &value, sizeof value) == 0) return absl::OkStatus();
  return MakeErrnoError("setsockopt(level=%d, option=%d) failed", level, option);
}

// Only a privileged process can exceed net.core.rmem_max and wmem_max.
absl::Status SetBufferSize(int fd, int privileged_option, int option, int size_bytes) {
  if (SetOption(fd, SOL_SOCKET, privileged_option, size_bytes).ok()) return absl::OkStatus();
  return SetOption(fd, SOL_SOCKET, option, size_bytes);
}

// `batch.arrival_time` starts as the present, which is `wall_time` on the wall clock.
void ReadControlMessages(msghdr& message, std::chrono::system_clock::time_point wall_time,
                         ReceivedBatch& batch) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == SOL_UDP && header->cmsg_type == UDP_GRO) {
      int datagram_size = 0;
      std::memcpy(&datagram_size, CMSG_DATA(header), sizeof datagram_size);
      batch.datagram_size = datagram_size;
    } else if (header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(header), sizeof time);
      // The timestamp is on the wall clock, so a step of that clock must not move it far.
      const Duration age = wall_time.time_since_epoch() - std::chrono::seconds(time.tv_sec) -
                           std::chrono::nanoseconds(time.tv_nsec);
      if (age >= 0s && age < 1s) batch.arrival_time -= age;
    }
  }
}

}  // namespace

absl::StatusOr<UdpSocket> UdpSocket::CreateSocket(Endpoint endpoint, bool is_address_shared) {
  UniqueFd owned_fd(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int fd = owned_fd.Get();
  if (fd < 0) return MakeErrnoError("creating a UDP socket failed");
  FF_RETURN_IF_ERROR(SetOption(fd, SOL_SOCKET, SO_REUSEADDR, is_address_shared ? 1 : 0));
  FF_RETURN_IF_ERROR(SetBufferSize(fd, SO_RCVBUFFORCE, SO_RCVBUF, kReceiveBufferBytes));
  FF_RETURN_IF_ERROR(SetOption(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1));
  FF_RETURN_IF_ERROR(SetOption(fd, SOL_UDP, UDP_GRO, 1));
  FF_RETURN_IF_ERROR(SetOption(fd, IPPROTO_IP, IP_MULTICAST_ALL, 0));
  const sockaddr_in address = ToSocketAddress(endpoint);
  const TimePoint deadline = Clock::now() + kBindTimeout;
  while (bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    if (errno != EADDRINUSE || is_address_shared || Clock::now() >= deadline) {
      return MakeErrnoError("binding the page socket to %s failed", FormatEndpoint(endpoint));
    }
    std::this_thread::sleep_for(kBindRetryInterval);
  }
  return UdpSocket(std::move(owned_fd));
}

absl::StatusOr<UdpSocket> UdpSocket::Bind(Endpoint endpoint) {
  FF_ASSIGN_OR_RETURN(UdpSocket socket, CreateSocket(endpoint, /*is_address_shared=*/false));
  const int fd = socket.GetFd();
  FF_RETURN_IF_ERROR(SetBufferSize(fd, SO_SNDBUFFORCE, SO_SNDBUF, kSendBufferBytes));
  // Makes a send fail with ENOBUFS if the interface queue drops it.
  FF_RETURN_IF_ERROR(SetOption(fd, IPPROTO_IP, IP_RECVERR, 1));
  // A router before a link with a smaller MTU then fragments datagrams instead of dropping them.
  FF_RETURN_IF_ERROR(SetOption(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT));
  FF_RETURN_IF_ERROR(
      SetOption(fd, IPPROTO_IP, IP_MULTICAST_IF, ToSocketAddress(endpoint).sin_addr));
  FF_RETURN_IF_ERROR(SetOption(fd, IPPROTO_IP, IP_MULTICAST_LOOP, 0));
  return socket;
}

absl::StatusOr<UdpSocket> UdpSocket::JoinGroup(Endpoint group, uint32_t interface_address) {
  FF_ASSIGN_OR_RETURN(UdpSocket socket, CreateSocket(group, /*is_address_shared=*/true));
  const ip_mreq membership{.imr_multiaddr = {htonl(group.ipv4_address)},
                           .imr_interface = {htonl(interface_address)}};
  FF_RETURN_IF_ERROR(SetOption(socket.GetFd(), IPPROTO_IP, IP_ADD_MEMBERSHIP, membership));
  return socket;
}

void UdpSocket::SendBatch(Endpoint destination, std::span<const std::byte> bytes,
                          size_t datagram_size) {
  if (refused_datagrams_.empty() && SendMessage(destination, bytes, datagram_size)) {
    sent_bytes_ += bytes.size();
    return;
  }
  // Segmentation fails on a route with a smaller MTU, and on a device without checksum offload. An
  // interface queue that TCP keeps full has room only for single datagrams.
  const TimePoint expiry_time = Clock::now() + kMaxRetryDuration;
  for (size_t offset = 0; offset < bytes.size() && refused_bytes_ < kSendBufferBytes;
       offset += datagram_size) {
    const auto datagram = bytes.subspan(offset, std::min(datagram_size, bytes.size() - offset));
    refused_datagrams_.push_back({destination, {datagram.begin(), datagram.end()}, expiry_time});
    refused_bytes_ += datagram.size();
  }
  RetryRefusedDatagrams();
}

bool UdpSocket::RetryRefusedDatagrams() {
  for (; !refused_datagrams_.empty(); refused_datagrams_.pop_front()) {
    const auto& [destination, bytes, expiry_time] = refused_datagrams_.front();
    if (SendMessage(destination, bytes, bytes.size())) {
      sent_bytes_ += bytes.size();
    } else if (errno == ENOBUFS && Clock::now() < expiry_time) {
      return true;
    }
    refused_bytes_ -= bytes.size();
  }
  return false;
}

bool UdpSocket::SendMessage(Endpoint destination, std::span<const std::byte> bytes,
                            size_t datagram_size) {
  sockaddr_in address = ToSocketAddress(destination);
  iovec vector{const_cast<std::byte*>(bytes.data()), bytes.size()};
  msghdr message{
      .msg_name = &address, .msg_namelen = sizeof address, .msg_iov = &vector, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t))> control{};
  if (bytes.size() > datagram_size) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(uint16_t));
    header->cmsg_level = SOL_UDP;
    header->cmsg_type = UDP_SEGMENT;
    const auto segment_size = static_cast<uint16_t>(datagram_size);
    std::memcpy(CMSG_DATA(header), &segment_size, sizeof segment_size);
  }
  if (sendmsg(fd_.Get(), &message, 0) >= 0) return true;
  // An ICMP error for an earlier datagram, to any destination, fails one call.
  return errno != ENOBUFS && errno != EAGAIN && sendmsg(fd_.Get(), &message, 0) >= 0;
}

bool UdpSocket::ReceiveBatches(Bytes& buffer,
                               absl::FunctionRef<void(const ReceivedBatch&)> handle_batch) {
  struct Slot {
    sockaddr_in address;
    iovec vector;
    alignas(
        cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
  };
  std::array<Slot, kReceiveMessageCount> slots{};
  std::array<mmsghdr, kReceiveMessageCount> messages{};
  buffer.resize(kReceiveMessageCount * kReceiveMessageBytes);
  for (size_t index = 0; index < kReceiveMessageCount; ++index) {
    Slot& slot = slots[index];
    slot.vector = {&buffer[index * kReceiveMessageBytes], kReceiveMessageBytes};
    messages[index].msg_hdr = {.msg_name = &slot.address,
                               .msg_namelen = sizeof slot.address,
                               .msg_iov = &slot.vector,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }
  const int count = recvmmsg(fd_.Get(), messages.data(), messages.size(), 0, nullptr);
  // Queued ICMP errors would keep the descriptor ready.
  while (count < 0 && recv(fd_.Get(), nullptr, 0, MSG_ERRQUEUE) >= 0) {
  }
  const auto wall_time = std::chrono::system_clock::now();
  const TimePoint now = Clock::now();
  for (int index = 0; index < count; ++index) {
    ReceivedBatch batch{
        .bytes = std::span(buffer).subspan(index * kReceiveMessageBytes, messages[index].msg_len),
        .datagram_size = messages[index].msg_len,
        .source = FromSocketAddress(slots[index].address),
        .arrival_time = now};
    ReadControlMessages(messages[index].msg_hdr, wall_time, batch);
    handle_batch(batch);
  }
  return count == kReceiveMessageCount;
}

size_t UdpSocket::GetSendQueueBytes() const {
  int size_bytes = 0;
  FF_CHECK(ioctl(fd_.Get(), SIOCOUTQ, &size_bytes) == 0);
  return size_bytes + refused_bytes_;
}

absl::StatusOr<Endpoint> UdpSocket::GetLocalEndpoint() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  if (getsockname(fd_.Get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return MakeErrnoError("getsockname(fd=%d) failed", fd_.Get());
  }
  return FromSocketAddress(address);
}

}  // namespace flockfork
