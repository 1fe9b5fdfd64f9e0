#pragma once

#include <cstdint>

#include "base/time.h"

namespace flockfork {

// The rate that one connection to a server achieves in one direction, by which a slow connection is
// told from a slow server. Rates are in bytes per second. Not thread-safe.
class RateEstimate {
 public:
  // Returns whether to replace a connection with `rate`. That would transfer `repeated_bytes`
  // again. Each replacement lowers the estimate and spends a budget, which grows by 3% of the bytes
  // of finished transfers. So a server that is slow on all connections causes only a few.
  bool DecideReplacement(double rate, uint64_t remaining_bytes, uint64_t repeated_bytes);

  // Returns whether the transfer was too slow for its connection to be used again.
  bool RecordTransfer(uint64_t size_bytes, Duration duration);

 private:
  bool IsSlow(double rate) const;

  double rate_ = 8e6;
  double budget_bytes_ = 8e6;
};

}  // namespace flockfork
