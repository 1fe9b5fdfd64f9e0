#include "transport/sender/repair_queue.h"

#include <absl/algorithm/container.h>

namespace flockfork {

void RepairQueue::AddRequest(Sequence sequence, Endpoint requester, Duration flight_time,
                             TimePoint now) {
  if (log_.FindFrame(sequence) == nullptr) return;
  History& history = histories_[sequence];
  if (history.group_send_time && now - *history.group_send_time < flight_time) return;
  for (Requesters* requesters : {&history.requesters, &waiting_requesters_[sequence]}) {
    if (!absl::c_linear_search(*requesters, requester)) requesters->push_back(requester);
  }
}

Repair RepairQueue::PopRepair(Sequence priority_sequence, TimePoint now) {
  auto entry = waiting_requesters_.lower_bound(priority_sequence);
  if (entry == waiting_requesters_.end()) entry = waiting_requesters_.begin();
  const Sequence first_sequence = entry->first;
  Repair repair{.frame = log_.FindFrame(first_sequence),
                .requester = entry->second.front(),
                .is_for_group = IsForGroup(first_sequence)};
  Sequence sequence = first_sequence;
  for (; entry != waiting_requesters_.end() && entry->first == sequence &&
         sequence < repair.frame->GetEndSequence() && IsForGroup(sequence) == repair.is_for_group;
       ++sequence) {
    Requesters& requesters = entry->second;
    if (repair.is_for_group) {
      History& history = histories_[sequence];
      history.requesters.clear();
      history.group_send_time = now;
      requesters.clear();
    } else if (requesters.front() == repair.requester) {
      requesters.erase(requesters.begin());
    } else {
      break;
    }
    entry = requesters.empty() ? waiting_requesters_.erase(entry) : std::next(entry);
  }
  repair.datagrams =
      std::span(repair.frame->datagrams)
          .subspan(first_sequence - repair.frame->first_sequence, sequence - first_sequence);
  return repair;
}

void RepairQueue::DiscardObsoleteRequests() {
  const Sequence begin = log_.GetBeginSequence();
  waiting_requesters_.erase(waiting_requesters_.begin(), waiting_requesters_.lower_bound(begin));
  histories_.erase(histories_.begin(), histories_.lower_bound(begin));
}

bool RepairQueue::IsForGroup(Sequence sequence) const {
  const History& history = histories_.at(sequence);
  // After one retransmission to all, those who still miss the datagram have lost it independently.
  return history.requesters.size() >= group_requester_count_ * (history.group_send_time ? 3 : 1);
}

}  // namespace flockfork
