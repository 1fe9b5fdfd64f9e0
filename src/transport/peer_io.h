#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <span>

#include "transport/congestion/cross_traffic.h"
#include "transport/congestion/link_usage.h"
#include "transport/peer_group.h"
#include "transport/wire/datagram.h"

namespace flockfork {

// As a destination: the generation's multicast group.
inline constexpr Endpoint kMulticastDestination{};

// Work that is too slow for the thread that runs the protocol, or that may block.
struct WorkItem {
  // The kinds have separate threads: reading the snapshot of a clone can wait for a page that a
  // sink work item delivers.
  enum class Kind { kRead, kWrite };

  Kind kind = Kind::kRead;
  bool is_urgent = false;
  // The size of the pages that it processes, from which the simulator derives its duration.
  size_t size_bytes = 0;
  absl::AnyInvocable<void()> run;     // On a worker thread.
  absl::AnyInvocable<void()> finish;  // Afterwards, on the thread that runs the protocol.
};

// Every effect that the protocol has on the world. The daemon and the simulator implement it. No
// method blocks or calls back.
class PeerIo {
 public:
  virtual ~PeerIo() = default;

  // Sends `datagrams`, cut every `datagram_size` bytes. They may be lost.
  virtual void SendBatch(Endpoint destination, std::span<const std::byte> datagrams,
                         size_t datagram_size) = 0;
  // What this host has sent, in all sessions, and its network interface has yet to transmit.
  virtual size_t GetSendQueueBytes() const = 0;
  virtual InterfaceCounters ReadInterfaceCounters() = 0;
  virtual void SetMulticastMembership(bool is_member) = 0;
  virtual void SubmitWorkItem(WorkItem work_item) = 0;
  // Unique among all senders of a generation: a repeated ID would repeat nonces.
  virtual SenderId GenerateSenderId() = 0;
  virtual HostLinkUsage& GetLinkUsage() = 0;
};

}  // namespace flockfork
