// The hosts that share one generation, and the secret that protects their datagrams.
#pragma once

#include <absl/strings/str_format.h>

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace flockfork {

// The UDP address of a host's transport, in host byte order.
struct Endpoint {
  uint32_t ipv4_address = 0;
  uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
  // Not defaulted: in the fuzzers' Clang 14 build, maps ordered by the defaulted operator lost
  // keys.
  std::strong_ordering operator<=>(const Endpoint& other) const {
    return (uint64_t{ipv4_address} << 16 | port) <=>
           (uint64_t{other.ipv4_address} << 16 | other.port);
  }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Endpoint& endpoint) {
    return Hash::combine(std::move(hash), endpoint.ipv4_address, endpoint.port);
  }
};

inline std::string FormatEndpoint(Endpoint endpoint) {
  const uint32_t address = endpoint.ipv4_address;
  return absl::StrFormat("%d.%d.%d.%d:%d", address >> 24, (address >> 16) & 0xff,
                         (address >> 8) & 0xff, address & 0xff, endpoint.port);
}

// A host may be in both lists. Hosts may hold different versions of the group for some time.
struct PeerGroup {
  // In order of preference: the first one that is reachable serves, and the rest are standbys.
  std::vector<Endpoint> servers;
  std::vector<Endpoint> receivers;

  bool operator==(const PeerGroup&) const = default;
};

struct GenerationSecret {
  std::array<uint8_t, 16> id{};
  std::array<uint8_t, 32> key{};
};

}  // namespace flockfork
