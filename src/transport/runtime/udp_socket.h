#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <list>
#include <span>

#include "base/time.h"
#include "base/unique_fd.h"
#include "transport/peer_group.h"
#include "transport/wire/bytes.h"

namespace flockfork {

// Datagrams from one source that the kernel has coalesced: `bytes`, cut every `datagram_size`.
struct ReceivedBatch {
  std::span<const std::byte> bytes;
  size_t datagram_size = 0;
  Endpoint source;
  // When the kernel received them, which excludes the time that they waited for this process.
  TimePoint arrival_time;
};

// A non-blocking UDP socket with segmentation and receive offload.
class UdpSocket {
 public:
  // The socket also sends multicast, through the interface that has the address of `endpoint`.
  static absl::StatusOr<UdpSocket> Bind(Endpoint endpoint);
  // The socket receives only the datagrams of `group`, and leaves the group when it is destroyed.
  static absl::StatusOr<UdpSocket> JoinGroup(Endpoint group, uint32_t interface_address);

  // Datagrams that a full interface queue refuses are kept for up to 100 ms. After any other error
  // they are lost, like those that the network drops.
  void SendBatch(Endpoint destination, std::span<const std::byte> bytes, size_t datagram_size);
  // Returns whether some remain.
  bool RetryRefusedDatagrams();
  // What the kernel has accepted.
  uint64_t GetSentBytes() const { return sent_bytes_; }

  // Passes on what one system call returns, and returns false if no more is waiting. `buffer` is
  // scratch space.
  bool ReceiveBatches(Bytes& buffer, absl::FunctionRef<void(const ReceivedBatch&)> handle_batch);

  // The memory of the datagrams that wait in the interface's queue.
  size_t GetSendQueueBytes() const;

  int GetFd() const { return fd_.Get(); }
  absl::StatusOr<Endpoint> GetLocalEndpoint() const;

 private:
  struct RefusedDatagram {
    Endpoint destination;
    Bytes bytes;
    TimePoint expiry_time;
  };

  explicit UdpSocket(UniqueFd fd) : fd_(std::move(fd)) {}
  static absl::StatusOr<UdpSocket> CreateSocket(Endpoint endpoint, bool is_address_shared);
  // Returns false, with errno set, on failure.
  bool SendMessage(Endpoint destination, std::span<const std::byte> bytes, size_t datagram_size);

  UniqueFd fd_;
  std::list<RefusedDatagram> refused_datagrams_;
  size_t refused_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
};

}  // namespace flockfork
