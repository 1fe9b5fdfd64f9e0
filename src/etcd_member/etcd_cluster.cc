#include "etcd_member/etcd_cluster.h"

#include <absl/strings/str_join.h>

#include "base/subprocess.h"

namespace flockfork {

std::string EtcdMember::GetClientUrl() const {
  return absl::StrCat("https://", GetName(), ":", client_endpoint.port);
}

std::string EtcdMember::GetPeerUrl() const {
  return absl::StrCat("https://", GetName(), ":", client_endpoint.port + 1);
}

EtcdEndpoint EtcdMember::GetReportEndpoint() const {
  return {GetName(), static_cast<uint16_t>(client_endpoint.port + 2)};
}

absl::StatusOr<EtcdCluster> EtcdCluster::Create(const DaemonConfig& config) {
  EtcdCluster cluster{.tls = config.tls};
  for (const std::string& endpoint : config.etcd_endpoints) {
    cluster.members.push_back({*ParseEtcdEndpoint(endpoint)});
  }
  const auto self = std::ranges::find(cluster.members, config.address, &EtcdMember::GetName);
  if (self == cluster.members.end()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "address %s is not one of etcd_endpoints, so this host runs no member", config.address));
  }
  cluster.self_index = self - cluster.members.begin();
  return cluster;
}

std::vector<std::string> EtcdCluster::GetBootstrapArguments(
    const std::string& cluster_token) const {
  const auto append_member = [](std::string* text, const EtcdMember& member) {
    absl::StrAppend(text, member.GetName(), "=", member.GetPeerUrl());
  };
  return {"--initial-cluster=" + absl::StrJoin(members, ",", append_member),
          "--initial-cluster-token=" + cluster_token};
}

absl::StatusOr<nlohmann::json> EtcdCluster::RunEtcdctl(const std::string& client_url,
                                                       const std::vector<std::string>& arguments,
                                                       std::string_view input) const {
  std::vector<std::string> command = {"etcdctl",
                                      "--endpoints=" + client_url,
                                      "--cacert=" + tls.ca_path.string(),
                                      "--cert=" + tls.certificate_path.string(),
                                      "--key=" + tls.key_path.string(),
                                      "--command-timeout=3s",
                                      "--write-out=json"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  FF_ASSIGN_OR_RETURN(const std::string output, RunProgram(command, input));
  return nlohmann::json::parse(output);
}

absl::Status EtcdCluster::PutIfUnchanged(const EtcdMember& member, std::string_view key,
                                         int64_t mod_revision, std::string_view value,
                                         int64_t lease_id) const {
  const auto quote = [](std::string_view bytes) {
    std::string text;
    for (const char byte : bytes)
      absl::StrAppendFormat(&text, "\\x%02x", static_cast<uint8_t>(byte));
    return absl::StrCat("\"", text, "\"");
  };
  return RunEtcdctl(member.GetClientUrl(), {"txn"},
                    absl::StrFormat("mod(%1$s) = \"%2$d\"\n\nput --lease=%3$x -- %1$s %4$s\n\n\n",
                                    quote(key), mod_revision, lease_id, quote(value)))
      .status();
}

}  // namespace flockfork
