// The format of a datagram, and its encryption. docs/protocol.md has the field layout.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "transport/peer_group.h"
#include "transport/wire/byte_buffer.h"
#include "transport/wire/bytes.h"

struct gcm_key_data;

namespace flockfork {

inline constexpr uint8_t kProtocolVersion = 3;
inline constexpr size_t kDatagramHeaderBytes = 32;
inline constexpr size_t kAuthenticationTagBytes = 12;
inline constexpr size_t kHopTagBytes = 4;
inline constexpr size_t kDatagramOverheadBytes =
    kDatagramHeaderBytes + kAuthenticationTagBytes + kHopTagBytes;
inline constexpr size_t kIpAndUdpHeaderBytes = 28;
inline constexpr size_t kMinMtu = 1280;
// Every path carries a datagram of this size, and no control message is larger.
inline constexpr size_t kMinDatagramBytes = kMinMtu - kIpAndUdpHeaderBytes;
// The limits of one segmented send (UDP_SEGMENT).
inline constexpr size_t kMaxBatchBytes = 65000;
inline constexpr size_t kMaxBatchDatagramCount = 64;

// Random, and used for one key: a host's control messages in one session, or one stream.
using SenderId = std::array<std::byte, 12>;
using Sequence = uint32_t;
// Above the datagram count of a sender's window.
inline constexpr Sequence kMaxWindowDatagramCount = 1 << 17;
// The first 40 bits of a hash of the generation ID. It only selects the key to try.
using GenerationTag = uint64_t;

enum class DatagramKind : uint8_t { kControl, kGroupStream, kUnicastStream };

enum class Route : uint8_t {
  kDeliver,
  kEarly,    // A relay has sent it ahead of earlier datagrams, which are therefore not overdue.
  kRepair,   // A retransmission.
  kForward,  // The receiver is the relay, and forwards it to the other members.
  kForwardUrgent,  // The same, ahead of the relay's queue.
  kForwardRepair,  // The same for a retransmission.
};

// The fields that each hop of a stream datagram rewrites, and HopAuthenticator protects. They
// affect when and where a datagram arrives, and never what a receiver accepts.
struct HopHeader {
  static constexpr uint16_t kNoReceiver = 0xffff;

  Route route = Route::kDeliver;
  // For a relay: the member list index of a member that is blocked on this datagram.
  uint16_t first_receiver = kNoReceiver;
  // For a relay: the stream's rate in bytes per second, or 0 to forward without pacing.
  double rate = 0;
  // The sender's clock at transmission, plus the time spent in a relay. Wraps around.
  uint32_t send_time_us = 0;

  bool IsRepair() const { return route == Route::kRepair || route == Route::kForwardRepair; }
  bool IsForwarded() const { return route >= Route::kForward; }
};

struct DatagramHeader {
  HopHeader hop;
  DatagramKind kind = DatagramKind::kControl;
  GenerationTag generation_tag = 0;
  SenderId sender_id{};
  Sequence sequence = 0;
};

GenerationTag ComputeGenerationTag(const GenerationSecret& secret);

// Returns std::nullopt if `datagram` is too short, of another version, or has an unknown
// enumerator.
std::optional<DatagramHeader> ParseDatagramHeader(std::span<const std::byte> datagram);

void WriteHopHeader(const HopHeader& hop, std::span<std::byte> datagram);

// AES-256-GCM under the key of one sender in one generation. The nonce is the sequence number.
class DatagramCipher {
 public:
  DatagramCipher(const GenerationSecret& secret, DatagramKind kind, const SenderId& sender_id);

  // Encrypts `plaintext` to the end of the payload of `datagram`, and writes the header and the
  // tag. The payload before it is only authenticated. `plaintext` may be in that position already.
  // No `sequence` may be sealed twice.
  void SealDatagram(Sequence sequence, std::span<const std::byte> plaintext,
                    std::span<std::byte> datagram) const;
  // The same for a plaintext that is the whole payload.
  void SealDatagram(Sequence sequence, std::span<std::byte> datagram) const {
    SealDatagram(sequence, GetPayload(datagram), datagram);
  }

  // Decrypts the end of the payload to `plaintext`, which has the size that was sealed. Returns
  // false, and leaves `plaintext` unspecified, if authentication fails. ParseDatagramHeader must
  // have accepted `datagram`.
  [[nodiscard]] bool OpenDatagram(std::span<const std::byte> datagram,
                                  std::span<std::byte> plaintext) const;
  // The same for a plaintext that is the whole payload, to whose size `plaintext` is set.
  [[nodiscard]] bool OpenDatagram(std::span<const std::byte> datagram, Bytes& plaintext) const {
    plaintext.resize(GetPayload(datagram).size());
    return OpenDatagram(datagram, std::span(plaintext));
  }

  const SenderId& GetSenderId() const { return sender_id_; }

  template <typename Datagram>
  static auto GetPayload(Datagram&& datagram) -> decltype(std::span(datagram)) {
    return std::span(datagram).subspan(kDatagramHeaderBytes,
                                       datagram.size() - kDatagramOverheadBytes);
  }

 private:
  DatagramKind kind_;
  GenerationTag generation_tag_;
  SenderId sender_id_;
  std::shared_ptr<gcm_key_data> key_;
};

// Binds the hop header of a stream datagram to the rest of its header and to its destination, with
// a truncated SipHash-2-4 at the datagram's end. Not thread-safe.
class HopAuthenticator {
 public:
  explicit HopAuthenticator(const GenerationSecret& secret);

  void WriteTag(Endpoint destination, std::span<std::byte> datagram) const;
  [[nodiscard]] bool VerifyTag(Endpoint destination, std::span<const std::byte> datagram) const;

 private:
  uint64_t ComputeTag(Endpoint destination, std::span<const std::byte> datagram) const;

  std::shared_ptr<EVP_MAC_CTX> context_;
};

// A sealed datagram that a host keeps to send it, each time with a new hop header.
using SealedDatagram = std::span<std::byte>;

}  // namespace flockfork
