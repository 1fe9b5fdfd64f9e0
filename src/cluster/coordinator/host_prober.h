#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/coordinator/coordinator_io.h"

namespace flockfork {

// By host name: the start time of the oldest call that the host has not answered.
using UnansweredCallTimes = std::map<std::string, TimePoint>;

// Finds out which hosts answer pings. Not thread-safe.
class HostProber {
 public:
  struct ProbeResult {
    Duration unanswered_duration{};  // The age of the oldest unanswered ping.
    bool has_answered = false;       // Any ping since the last ClearProbes.
  };

  explicit HostProber(CoordinatorIo& io) : io_(io) {}

  // Pings `host` unless a ping is in progress or has just begun.
  ProbeResult ProbeHost(const proto::HostReference& host, TimePoint now);
  UnansweredCallTimes GetUnansweredCallTimes() const;
  // Pings in progress have no effect afterwards.
  void ClearProbes() { probes_.clear(); }

 private:
  struct Probe {
    bool is_call_pending = false;
    bool has_answered = false;
    TimePoint next_call_time;
    std::optional<TimePoint> unanswered_since;
  };

  CoordinatorIo& io_;
  std::map<std::string, std::shared_ptr<Probe>> probes_;  // By host name.
};

}  // namespace flockfork
