#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"

namespace flockfork {

// Finds the workers whose outputs wait for the submitting host's link. A repeat of their runs would
// only add to that link's load. See journal/task-scheduling.md.
class TransferMonitor {
 public:
  // `is_sending` means that an output of the worker has arrived only in part.
  void RecordTransfer(uint64_t worker_id, uint64_t received_bytes, bool is_sending);
  void UpdateRates(TimePoint now);

  // True if the worker is sending, unless its rate is far below an equal share of the link.
  bool IsLinkLimited(uint64_t worker_id) const;
  // True if the worker is sending at any rate, while all senders together are near their peak.
  bool IsSendingOnFullLink(uint64_t worker_id) const {
    return is_link_full_ && senders_.contains(worker_id);
  }

 private:
  struct Sender {
    uint64_t interval_bytes = 0;
    bool is_new = true;  // It started during the current interval.
    bool is_slow = false;
  };

  absl::flat_hash_map<uint64_t, Sender> senders_;
  TimePoint interval_start_time_;
  uint64_t interval_bytes_ = 0;
  bool is_link_full_ = false;
  double peak_bytes_per_second_ = 0;
};

}  // namespace flockfork
