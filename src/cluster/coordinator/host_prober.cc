#include "cluster/coordinator/host_prober.h"

namespace flockfork {
namespace {

constexpr Duration kMinCallInterval = 150ms;
constexpr Duration kCallTimeout = 10s;

}  // namespace

HostProber::ProbeResult HostProber::ProbeHost(const proto::HostReference& host, TimePoint now) {
  std::shared_ptr<Probe>& probe = probes_[host.name()];
  if (probe == nullptr) probe = std::make_shared<Probe>();
  if (!probe->is_call_pending && now >= probe->next_call_time) {
    probe->is_call_pending = true;
    probe->next_call_time = now + kMinCallInterval;
    if (!probe->unanswered_since) probe->unanswered_since = now;
    io_.PingHost(host, now + kCallTimeout, [probe](const absl::Status& status, TimePoint) {
      probe->is_call_pending = false;
      if (!status.ok()) return;
      probe->has_answered = true;
      probe->unanswered_since.reset();
    });
  }
  return {now - probe->unanswered_since.value_or(now), probe->has_answered};
}

UnansweredCallTimes HostProber::GetUnansweredCallTimes() const {
  UnansweredCallTimes call_times;
  for (const auto& [host_name, probe] : probes_) {
    if (probe->unanswered_since) call_times.emplace(host_name, *probe->unanswered_since);
  }
  return call_times;
}

}  // namespace flockfork
