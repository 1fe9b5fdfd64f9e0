#include "map/request_scheduler.h"

#include <algorithm>

namespace flockfork {

using map_protocol::Request;

void RequestScheduler::AddRequest(const Request& request) {
  waiting_requests_[request.clone_id] = request;
}

std::vector<Request> RequestScheduler::StartRequests(TimePoint now) {
  size_t active_count = std::ranges::count_if(
      active_deadlines_, [now](const auto& entry) { return entry.second > now; });
  std::vector<Request> requests;
  for (const auto& [clone_id, request] : waiting_requests_) {
    const bool is_read = request.operation == map_protocol::Operation::kReadInput;
    if (active_deadlines_.contains(clone_id) ||
        (is_read && active_count >= max_active_read_count_)) {
      continue;
    }
    active_deadlines_[clone_id] = is_read ? now + kActiveTimeout : now;
    if (is_read) ++active_count;
    requests.push_back(request);
  }
  for (const Request& request : requests) waiting_requests_.erase(request.clone_id);
  return requests;
}

void RequestScheduler::FinishRequest(uint32_t clone_id) { active_deadlines_.erase(clone_id); }

}  // namespace flockfork
