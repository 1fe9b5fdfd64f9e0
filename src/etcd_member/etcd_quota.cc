#include "etcd_member/etcd_quota.h"

#include "etcd_member/member_https.h"

namespace flockfork {

int64_t ReadEtcdQuota(const DaemonConfig::Tls& tls, const std::vector<std::string>& endpoints) {
  constexpr int64_t kDefaultQuotaBytes = int64_t{2} << 30;
  constexpr std::string_view kLinePrefix = "\netcd_server_quota_backend_bytes ";
  for (const std::string& endpoint : endpoints) {
    const std::string metrics =
        FetchBody(tls, *ParseEtcdEndpoint(endpoint), "/metrics").value_or("");
    const size_t offset = metrics.find(kLinePrefix);
    if (offset == std::string::npos) continue;
    const double quota_bytes = std::strtod(metrics.c_str() + offset + kLinePrefix.size(), nullptr);
    return quota_bytes > 0 ? static_cast<int64_t>(quota_bytes) : INT64_MAX;
  }
  return kDefaultQuotaBytes;
}

}  // namespace flockfork
