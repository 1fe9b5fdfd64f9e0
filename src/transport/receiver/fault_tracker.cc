#include "transport/receiver/fault_tracker.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr size_t kMaxPagesPerRequest = 192;
// After this long the server evidently cannot provide the page, although it may answer.
constexpr Duration kSiblingSearchDelay = 1500ms;
constexpr size_t kSiblingsPerSearch = 16;

}  // namespace

void FaultTracker::AddFault(PageIndex page) {
  if (page_tracker_.IsMissing(page)) faults_.try_emplace(page, Fault{.start_time = context_.now});
}

void FaultTracker::HandleMiss(const proto::FaultMiss& miss) {
  for (const PageIndex page : miss.pages()) {
    const auto fault = faults_.find(page);
    if (fault != faults_.end() && fault->second.is_waiting_for_helper) {
      fault->second.next_request_time = context_.now;
    }
  }
}

void FaultTracker::RestartRequests() {
  for (auto& [page, fault] : faults_) fault = {.start_time = context_.now};
}

void FaultTracker::RunDueActions(const SourceView& sources, Wakeup& wakeup) {
  RequestMap requests;
  size_t requested_count = 0;
  for (auto entry = faults_.begin(); entry != faults_.end();) {
    auto& [page, fault] = *entry;
    if (!page_tracker_.IsMissing(page)) {
      if (fault.request_count > 0) {
        timeout_.AddSample(std::min(context_.now - fault.start_time, timeout_.GetTimeout(1)));
      }
      entry = faults_.erase(entry);
      continue;
    }
    const bool is_cache_miss = fault.is_cacheable && !page_tracker_.IsCacheable(page);
    if (!page_tracker_.IsFilling(page) &&
        (is_cache_miss || wakeup.IsDue(fault.next_request_time))) {
      if (++requested_count <= kMaxPagesPerRequest) RequestPage(page, fault, sources, requests);
      wakeup.RequestWakeup(fault.next_request_time);
    }
    ++entry;
  }
  for (auto& [destination, message] : requests) {
    proto::FaultRequest& request = *message.mutable_fault_request();
    request.set_is_for_sibling(destination != sources.server);
    request.set_max_datagram_bytes(context_.GetMaxDatagramBytes());
    if (sources.stream != nullptr) sources.stream->WritePosition(*request.mutable_position());
    context_.SendMessage(destination, message);
  }
}

void FaultTracker::RequestPage(PageIndex page, Fault& fault, const SourceView& sources,
                               RequestMap& requests) {
  fault.next_request_time = context_.now + timeout_.GetTimeout(fault.request_count);
  const bool is_isolated = sources.awaits_warm_copy || page_tracker_.IsInReusableBlock(page);
  fault.is_cacheable = sources.stream != nullptr && !is_isolated && page_tracker_.IsCacheable(page);
  if (!sources.server && !sources.is_server_lost) return;
  // A host that is behind would otherwise take a good part of its pages from the server one by one.
  fault.is_waiting_for_helper = fault.request_count % 2 == 0 && !sources.helpers.empty() &&
                                (sources.stream == nullptr || sources.is_catching_up);
  ++(fault.request_count++ == 0 ? context_.counters.requested_pages
                                : context_.counters.request_retries);
  if (fault.is_waiting_for_helper) {
    requests[sources.helpers[0]].mutable_fault_request()->add_pages(page);
  } else if (sources.server) {
    proto::FaultRequest& request = *requests[*sources.server].mutable_fault_request();
    if (is_isolated) {
      request.add_isolated_pages(page);
    } else {
      (fault.is_cacheable ? request.mutable_cacheable_pages() : request.mutable_pages())->Add(page);
    }
  }
  if (sources.server && context_.now - fault.start_time < kSiblingSearchDelay) return;
  for (size_t count = std::min(kSiblingsPerSearch, sources.siblings.size()); count > 0; --count) {
    const Endpoint sibling = sources.siblings[next_sibling_index_++ % sources.siblings.size()];
    if (sibling != sources.server &&
        !(fault.is_waiting_for_helper && sibling == sources.helpers[0])) {
      requests[sibling].mutable_fault_request()->add_pages(page);
    }
  }
}

}  // namespace flockfork
