#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/control/control_client.h"

namespace flockfork {

// By host name: the start of the oldest call that the host has not answered.
using HostSilences = std::map<std::string, TimePoint>;

// Finds out which hosts answer. Never blocks. Not thread-safe.
class HostProber {
 public:
  HostProber(ChannelPool& channels, const std::string& fork_id)
      : client_(channels, fork_id, /*epoch=*/0) {}

  // Calls `host` unless a call is in progress or has just begun, and returns for how long the host
  // has been silent.
  Duration ProbeHost(const proto::HostReference& host);
  // True if `host` has answered any call. Call ProbeHost first.
  bool HasAnswered(const proto::HostReference& host) const {
    return probes_.at(host.name()).has_answered;
  }
  HostSilences GetSilences() const;

 private:
  struct Probe {
    bool is_call_pending = false;
    bool has_answered = false;
    TimePoint next_call_time;
    std::optional<TimePoint> silent_since;
  };

  std::map<std::string, Probe> probes_;  // By host name.
  ControlClient client_;                 // Last, because its callbacks refer to probes_.
};

}  // namespace flockfork
