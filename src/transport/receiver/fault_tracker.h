#pragma once

#include <absl/container/btree_map.h>

#include "transport/receiver/page_tracker.h"
#include "transport/receiver/source_view.h"
#include "transport/timing.h"

namespace flockfork {

// Requests the pages on which a clone is blocked, and repeats the requests until they arrive.
class FaultTracker {
 public:
  FaultTracker(PeerContext& context, const PageTracker& page_tracker)
      : context_(context), page_tracker_(page_tracker) {}

  void AddFault(PageIndex page);
  bool HasFault(PageIndex page) const { return faults_.contains(page); }
  void HandleMiss(const proto::FaultMiss& miss);
  // Makes every request due now, because it has a new destination.
  void RestartRequests();
  void RunDueActions(const SourceView& sources, Wakeup& wakeup);

 private:
  struct Fault {
    TimePoint start_time;
    TimePoint next_request_time;
    uint32_t request_count = 0;
    bool is_cacheable = false;  // As of the last request.
    bool is_waiting_for_helper = false;
  };
  using RequestMap = absl::btree_map<Endpoint, proto::ControlMessage>;

  void RequestPage(PageIndex page, Fault& fault, const SourceView& sources, RequestMap& requests);

  PeerContext& context_;
  const PageTracker& page_tracker_;
  absl::btree_map<PageIndex, Fault> faults_;
  TimeoutEstimator timeout_{4ms, 8ms};
  size_t next_sibling_index_ = 0;
};

}  // namespace flockfork
