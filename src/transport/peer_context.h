#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "memory/page_set.h"
#include "proto/transport.pb.h"
#include "transport/counters.h"
#include "transport/digest_table.h"
#include "transport/peer_io.h"
#include "transport/transport.h"
#include "transport/wire/datagram.h"

namespace flockfork {

inline constexpr size_t kMaxGroupSize = 1024;
// The server announces itself to every host, and every host answers, at least this often.
inline constexpr Duration kHeartbeatInterval = 250ms;

inline uint64_t EncodeEndpoint(Endpoint endpoint) {
  return uint64_t{endpoint.ipv4_address} << 16 | endpoint.port;
}

inline Endpoint DecodeEndpoint(uint64_t value) {
  return {static_cast<uint32_t>(value >> 16), static_cast<uint16_t>(value)};
}

inline std::vector<Endpoint> DecodeEndpoints(std::span<const uint64_t> values) {
  std::vector<Endpoint> endpoints(values.size());
  std::ranges::transform(values, endpoints.begin(), DecodeEndpoint);
  return endpoints;
}

inline std::string EncodeSenderId(const SenderId& sender_id) {
  return {reinterpret_cast<const char*>(sender_id.data()), sender_id.size()};
}

// A value of the wrong size gives an ID that no sender has.
inline SenderId DecodeSenderId(const std::string& value) {
  SenderId sender_id{};
  if (value.size() == sender_id.size()) std::memcpy(sender_id.data(), value.data(), value.size());
  return sender_id;
}

// The state that all roles of one host in one generation share. Only `config.snapshot`,
// `config.sink` and `digests` may be used on worker threads.
class PeerContext {
 public:
  // `options.mtu` and `options.endpoint` must be the actual values.
  PeerContext(const TransportOptions& options, SessionConfig config, PeerIo& io, TimePoint now);

  // If `padded_bytes` is not 0, it is the size of the datagram, and at least kMinDatagramBytes.
  void SendMessage(Endpoint destination, proto::ControlMessage& message, size_t padded_bytes = 0);

  // Writes `hop` to each of `datagrams` and sends them in as few batches as possible.
  void SendDatagrams(Endpoint destination, std::span<const SealedDatagram> datagrams,
                     const HopHeader& hop);

  Endpoint GetEndpoint() const { return options.endpoint; }
  size_t GetMaxDatagramBytes() const;
  // The size of the datagrams for a host that reported `peer_max_bytes`.
  size_t GetDatagramBytes(size_t peer_max_bytes) const;
  // Whether this host can read `page` for another host.
  bool HasPage(PageIndex page) const;

  const TransportOptions options;
  SessionConfig config;
  PeerIo& io;
  TimePoint now;
  // Every datagram that reached the host before this time has been handled. A timeout for a
  // datagram is compared with it, because a host that is short of CPU has not lost anything.
  TimePoint input_time;
  TransportCounters counters;
  std::minstd_rand random;

  const HopAuthenticator hop_authenticator{config.secret};
  // Below `options.mtu` once the path to this host has proved to drop larger packets.
  uint32_t path_mtu = options.mtu;

  const PageSet data_pages;
  // Passed to the sink and not forgotten. Empty on the host with the snapshot.
  PageSet present_pages;
  // Those of Session::AddReadablePages.
  PageSet readable_pages{config.image.page_count};
  // Obtained without a transfer: present from the start, or found in the cache.
  PageSet reusable_pages;
  // Known to have been sent or offered to the group.
  PageSet shared_pages;
  // Those of them whose bytes this host has received from a group stream.
  PageSet streamed_pages{config.image.page_count};
  DigestTable digests;
  // Failures of the snapshot's ReadPages since its last success.
  uint32_t read_failure_count = 0;
  // The source of request IDs.
  uint64_t pull_request_count = 0;

 private:
  DatagramCipher control_cipher_;
  Sequence control_sequence_ = 0;
};

size_t GetTotalBytes(std::span<const SealedDatagram> datagrams);

}  // namespace flockfork
