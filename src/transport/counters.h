#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace flockfork {

// Every counter of the transport: X(name, description). All of them only increase.
#define FF_TRANSPORT_COUNTERS(X)                                                              \
  X(sent_bytes, "UDP payload bytes sent")                                                     \
  X(received_bytes, "UDP payload bytes received")                                             \
  X(group_payload_bytes, "Encoded page bytes sent once to the whole group")                   \
  X(unicast_payload_bytes, "Encoded page bytes sent to single receivers")                     \
  X(standby_payload_bytes, "Encoded page bytes sent to complete a standby")                   \
  X(repair_bytes, "Bytes of retransmitted datagrams")                                         \
  X(forwarded_bytes, "Bytes forwarded as a relay")                                            \
  X(duplicate_bytes, "Bytes of datagrams and pages that had been received before")            \
  X(sent_pages, "Pages sent, counting a transmission to the group once")                      \
  X(offered_pages, "Pages for which only the digest was sent")                                \
  X(received_pages, "Pages received for the first time")                                      \
  X(reused_pages, "Pages filled from the reuse cache")                                        \
  X(requested_pages, "Faults for which a request was sent")                                   \
  X(request_retries, "Repeated fault requests")                                               \
  X(served_requests, "Fault requests of other hosts")                                         \
  X(merged_requests, "Fault requests for a page that was queued or in flight")                \
  X(repair_requests, "Datagrams whose retransmission was requested")                          \
  X(slow_receivers, "Removals of a slow or unresponsive receiver from the group")             \
  X(fan_out_changes, "Changes between multicast and the relay")                               \
  X(takeovers, "Times that this host began to serve in place of another")                     \
  X(digest_mismatches, "Stored pages withheld from a sibling because they had been modified") \
  X(malformed_datagrams, "Datagrams dropped as truncated, malformed or of another version")   \
  X(foreign_datagrams, "Datagrams dropped because their generation or stream is not open")    \
  X(forged_datagrams, "Datagrams dropped because authentication failed")                      \
  X(replayed_datagrams, "Datagrams dropped because their sequence number had been seen")

struct TransportCounters {
#define FF_DECLARE_COUNTER(name, description) uint64_t name = 0;
  FF_TRANSPORT_COUNTERS(FF_DECLARE_COUNTER)
#undef FF_DECLARE_COUNTER
};

struct TransportCounterField {
  std::string_view name;
  std::string_view description;
  uint64_t TransportCounters::*member;
};

inline constexpr std::array kTransportCounterFields = {
#define FF_DESCRIBE_COUNTER(name, description) \
  TransportCounterField{#name, description, &TransportCounters::name},
    FF_TRANSPORT_COUNTERS(FF_DESCRIBE_COUNTER)
#undef FF_DESCRIBE_COUNTER
};

inline TransportCounters& operator+=(TransportCounters& total, const TransportCounters& addend) {
  for (const auto& field : kTransportCounterFields) total.*field.member += addend.*field.member;
  return total;
}

}  // namespace flockfork
