#include "job_service/records/peer_check.h"

#include <algorithm>
#include <random>

#include "base/random.h"
#include "job_service/records/host_call.h"

namespace flockfork {
namespace {

constexpr Duration kPingTimeout = 2s;
constexpr size_t kMaxPingCount = 3;

}  // namespace

absl::Status PingHost(const HostContext& context, const proto::HostReference& host) {
  return CallHost(context, host, &proto::JobHosts::Stub::NotifyController, {}, kPingTimeout)
      .status();
}

absl::Status CheckPeers(const HostContext& context) {
  if (!context.registry.HasLease()) return absl::OkStatus();
  auto hosts =
      context.hosts.GetLiveHosts(GetEtcdDeadline()).value_or(std::vector<proto::HostRecord>());
  const auto own_entry = std::ranges::find_if(
      hosts, [&](const auto& record) { return record.host().name() == context.GetHostName(); });
  if (own_entry == hosts.end() || hosts.size() < 3) return absl::OkStatus();
  // The next host by name is always first, so that a healthy host needs one connection.
  std::rotate(hosts.begin(), own_entry + 1, hosts.end());
  hosts.pop_back();
  std::shuffle(hosts.begin() + 1, hosts.end(), std::minstd_rand(GenerateRandom<uint32_t>()));
  hosts.resize(std::min(hosts.size(), kMaxPingCount));
  const auto has_answered = [&](const auto& record) {
    return PingHost(context, record.host()).ok();
  };
  if (std::ranges::any_of(hosts, has_answered)) return absl::OkStatus();
  return absl::UnavailableError(context.GetHostName() + " reaches etcd, but no other host");
}

}  // namespace flockfork
