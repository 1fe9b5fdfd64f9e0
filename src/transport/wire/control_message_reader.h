#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <optional>
#include <span>

#include "transport/peer_context.h"

namespace flockfork {

// Accepts each sequence number once. Numbers far below the highest one count as replays.
class ReplayWindow {
 public:
  bool AcceptSequence(Sequence sequence);

 private:
  static constexpr size_t kSize = 4096;

  uint64_t end_sequence_ = 0;
  std::bitset<kSize> is_seen_;  // Indexed by sequence number modulo kSize.
};

// Authenticates and decodes control datagrams.
class ControlMessageReader {
 public:
  explicit ControlMessageReader(PeerContext& context) : context_(context) {}

  // Returns std::nullopt, and increments a counter, unless `datagram` is authentic, new and
  // addressed to this host.
  std::optional<proto::ControlMessage> ReadMessage(const DatagramHeader& header,
                                                   std::span<const std::byte> datagram);

 private:
  struct Sender {
    DatagramCipher cipher;
    ReplayWindow replay_window;
    TimePoint last_use_time;
  };

  // Returns the sender after decrypting to `plaintext_`, or null if authentication fails.
  Sender* AuthenticateDatagram(const SenderId& sender_id, std::span<const std::byte> datagram);

  PeerContext& context_;
  absl::flat_hash_map<SenderId, Sender> senders_;
  Bytes plaintext_;
};

}  // namespace flockfork
