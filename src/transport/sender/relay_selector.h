#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "transport/sender/group_membership.h"

namespace flockfork {

// Stripes the group stream over the members' uplinks, avoiding members that are slow, unresponsive,
// or busy helping a sibling.
class RelaySelector {
 public:
  RelaySelector(const PeerContext& context, const GroupMembership& membership,
                const FlowController& flow_controller)
      : context_(context), membership_(membership), flow_controller_(flow_controller) {}

  // Returns the member that is to forward `size_bytes`. That is `urgent_receiver` if it is not
  // still forwarding its previous page, which saves it a hop. The member list must not be empty.
  Endpoint SelectRelay(size_t size_bytes, std::optional<Endpoint> urgent_receiver);

  // The same for a retransmission. A relay forwards only what is new to it, so `requester` is the
  // choice unless it is far behind.
  Endpoint SelectRepairRelay(size_t size_bytes, Endpoint requester);

  // Reports that the members did not get the frame with `first_sequence` from `relay`.
  void RecordFailure(Endpoint relay, Sequence first_sequence);

 private:
  struct Relay {
    // When its uplink will have forwarded everything assigned to it, and the urgent part of that.
    TimePoint idle_time;
    TimePoint urgent_idle_time;
    double failure_rate = 0;
    std::optional<Sequence> last_failed_sequence;
    TimePoint suspension_end_time;
  };

  // Whether `endpoint` is a member whose path is not degraded.
  bool CanForward(Endpoint endpoint) const;
  // Returns the time that `endpoint` needs to forward `size_bytes`.
  Duration AssignBytes(Endpoint endpoint, size_t size_bytes);
  Endpoint FindLeastLoadedMember();
  bool IsUnresponsive(Endpoint endpoint, const MemberProgress& progress) const;

  const PeerContext& context_;
  const GroupMembership& membership_;
  const FlowController& flow_controller_;
  absl::flat_hash_map<Endpoint, Relay> relays_;
  // As in fair queueing: the idle time of the last selected relay. A member that has not been a
  // relay for a while starts from it, and is not given every frame until it has drawn level.
  TimePoint virtual_time_;
};

}  // namespace flockfork
