#include "cluster/coordinator/host_prober.h"

namespace flockfork {
namespace {

constexpr Duration kMinCallInterval = 150ms;
constexpr Duration kCallTimeout = 10s;

}  // namespace

Duration HostProber::ProbeHost(const proto::HostReference& host) {
  client_.Poll(Clock::now());
  const TimePoint now = Clock::now();
  Probe& probe = probes_[host.name()];
  if (!probe.is_call_pending && now >= probe.next_call_time) {
    probe.is_call_pending = true;
    probe.next_call_time = now + kMinCallInterval;
    if (!probe.silent_since) probe.silent_since = now;
    proto::PingRequest request;
    client_.StartCall(host, &ControlClient::Stub::AsyncPing, request, now + kCallTimeout,
                      [&probe](const absl::Status& status, const proto::EmptyReply&) {
                        probe.is_call_pending = false;
                        if (!status.ok()) return;
                        probe.has_answered = true;
                        probe.silent_since.reset();
                      });
  }
  return now - probe.silent_since.value_or(now);
}

HostSilences HostProber::GetSilences() const {
  HostSilences silences;
  for (const auto& [host_name, probe] : probes_) {
    if (probe.silent_since) silences.emplace(host_name, *probe.silent_since);
  }
  return silences;
}

}  // namespace flockfork
