#include "etcd_member/etcd_cluster.h"

#include <absl/strings/str_join.h>

#include <set>

#include "base/parallel.h"
#include "base/subprocess.h"

namespace flockfork {
namespace {

// Returns 0 if the output of `etcdctl member list` lacks `member`.
uint64_t FindMemberId(const nlohmann::json& listing, const EtcdMember& member) {
  for (const nlohmann::json& entry : listing.at("members")) {
    if (entry.at("peerURLs").at(0) == member.GetPeerUrl()) return entry.at("ID");
  }
  return 0;
}

}  // namespace

std::string EtcdMember::GetClientUrl() const {
  return absl::StrCat("https://", GetName(), ":", client_endpoint.port);
}

std::string EtcdMember::GetPeerUrl() const {
  return absl::StrCat("https://", GetName(), ":", client_endpoint.port + 1);
}

EtcdEndpoint EtcdMember::GetReportEndpoint() const {
  return {GetName(), static_cast<uint16_t>(client_endpoint.port + 2)};
}

std::optional<nlohmann::json> EtcdMember::FetchRaftStatus(const MemberHttps& https) const {
  const auto variables =
      nlohmann::json::parse(https.FetchBody(client_endpoint, "/debug/vars").value_or(""), nullptr,
                            /*allow_exceptions=*/false);
  const auto status = variables.find("raft.status");
  if (status == variables.end()) return std::nullopt;
  return std::make_optional(*status);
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

EtcdLeader::EtcdLeader(const EtcdCluster& cluster, std::string client_url,
                       nlohmann::json raft_status)
    : cluster_(cluster), client_url_(std::move(client_url)), raft_status_(std::move(raft_status)) {}

std::optional<EtcdLeader> EtcdLeader::FindLeader(const EtcdCluster& cluster,
                                                 const MemberHttps& https) {
  std::vector<std::optional<nlohmann::json>> statuses(cluster.members.size());
  RunInParallel(statuses.size(), statuses.size(), [&](size_t index) {
    if (index != cluster.self_index)
      statuses[index] = cluster.members[index].FetchRaftStatus(https);
  });
  std::optional<EtcdLeader> leader;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const std::optional<nlohmann::json>& status = statuses[index];
    if (!status.has_value() || status->at("raftState") != "StateLeader") continue;
    // A member that runs a restored snapshot by itself leads a cluster of one.
    if (status->at("progress").size() <= cluster.members.size() / 2) continue;
    if (leader.has_value() && leader->raft_status_.at("term") > status->at("term")) continue;
    leader.emplace(EtcdLeader(cluster, cluster.members[index].GetClientUrl(), *status));
  }
  return leader;
}

absl::StatusOr<nlohmann::json> EtcdCluster::RunEtcdctl(
    const std::string& client_url, const std::vector<std::string>& arguments) const {
  std::vector<std::string> command = {"etcdctl",
                                      "--endpoints=" + client_url,
                                      "--cacert=" + tls.ca_path.string(),
                                      "--cert=" + tls.certificate_path.string(),
                                      "--key=" + tls.key_path.string(),
                                      "--command-timeout=3s",
                                      "--write-out=json"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  FF_ASSIGN_OR_RETURN(const std::string output, RunProgram(command));
  return nlohmann::json::parse(output);
}

// The deletion of an absent key changes no revision, and is possible in a full database.
absl::Status EtcdLeader::CommitBarrier() const {
  return RunEtcdctl({"del", "/flockfork/barrier"}).status();
}

absl::StatusOr<bool> EtcdLeader::CanContinueLog(const LogState& log) const {
  FF_ASSIGN_OR_RETURN(const nlohmann::json listing, RunEtcdctl({"member", "list"}));
  const nlohmann::json& progress = raft_status_.at("progress");
  const auto self = progress.find(absl::StrCat(absl::Hex(log.member_id)));
  if (listing.at("header").at("cluster_id") != log.cluster_id || self == progress.end() ||
      FindMemberId(listing, cluster_.GetSelf()) != log.member_id) {
    return false;
  }
  // A log that ends in an earlier term may have other entries at the acknowledged indexes.
  const LogPosition acknowledged{raft_status_.at("term"), self->at("match")};
  return acknowledged.index == 0 || acknowledged <= log.last_entry;
}

absl::Status EtcdLeader::RemoveMember(uint64_t former_id) const {
  FF_ASSIGN_OR_RETURN(const nlohmann::json listing, RunEtcdctl({"member", "list"}));
  std::set<uint64_t> unconfigured_ids;
  for (const nlohmann::json& entry : listing.at("members")) {
    unconfigured_ids.insert(entry.at("ID").get<uint64_t>());
  }
  for (const EtcdMember& member : cluster_.members) {
    unconfigured_ids.erase(FindMemberId(listing, member));
  }
  uint64_t id = FindMemberId(listing, cluster_.GetSelf());
  if (id == 0 && unconfigured_ids.contains(former_id)) id = former_id;
  if (id != 0) return RunEtcdctl({"member", "remove", absl::StrCat(absl::Hex(id))}).status();
  if (listing.at("members").size() < cluster_.members.size()) return absl::OkStatus();
  // A further member would raise the quorum.
  return absl::FailedPreconditionError(absl::StrFormat(
      "the cluster has a member that is not in etcd_endpoints; run `etcdctl member remove %x`",
      *unconfigured_ids.begin()));
}

absl::StatusOr<std::string> EtcdLeader::ReplaceMember(uint64_t former_id) const {
  const EtcdMember& self = cluster_.GetSelf();
  FF_RETURN_IF_ERROR(RemoveMember(former_id));
  FF_ASSIGN_OR_RETURN(const nlohmann::json listing, RunEtcdctl({"member", "add", self.GetName(),
                                                                "--peer-urls", self.GetPeerUrl()}));
  std::vector<std::string> entries;
  for (const nlohmann::json& member : listing.at("members")) {
    // A member has no name until it has started; only this member's own name is significant.
    const std::string peer_url = member.at("peerURLs").at(0);
    const std::string name =
        peer_url == self.GetPeerUrl() ? self.GetName() : member.at("ID").dump();
    entries.push_back(absl::StrCat(name, "=", peer_url));
  }
  return absl::StrJoin(entries, ",");
}

}  // namespace flockfork
