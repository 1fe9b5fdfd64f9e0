#pragma once

#include <map>
#include <span>
#include <string>

#include "base/time.h"

namespace flockfork {

// The socket addresses that new connections avoid. A penalty grows with the time that an address
// has cost, so one that reports an error at once is tried more often than one that never answers.
// Not thread-safe.
class AddressPenalties {
 public:
  void RecordFailure(const std::string& address, Duration lost_time, TimePoint now);
  void RecordSuccess(const std::string& address) { penalties_.erase(address); }

  bool HasPenalty(const std::string& address, TimePoint now) const;
  // Returns the one of `addresses` with the smallest penalty, and among those the earliest failure.
  // `addresses` is not empty.
  std::string SelectAddress(std::span<const std::string> addresses) const;

 private:
  struct Penalty {
    Duration amount{};
    TimePoint failure_time;

    auto operator<=>(const Penalty&) const = default;
  };

  std::map<std::string, Penalty> penalties_;
};

}  // namespace flockfork
