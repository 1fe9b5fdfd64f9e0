#include "etcd_member/etcd_leader.h"

#include <absl/strings/str_join.h>

#include <set>

#include "base/parallel.h"
#include "etcd_member/corruption_check.h"
#include "etcd_member/member_https.h"

namespace flockfork {
namespace {

// etcd keeps 5,000 entries before its snapshot. The rest is for those that follow until the start.
constexpr uint64_t kMaxLogLagEntryCount = 2500;

std::string GetMembershipKey(const EtcdCluster& cluster) {
  return "/flockfork-store/members/" + cluster.GetSelf().GetName();
}

// Returns 0 if the output of `etcdctl member list` lacks `member`.
uint64_t FindMemberId(const nlohmann::json& listing, const EtcdMember& member) {
  for (const nlohmann::json& entry : listing.at("members")) {
    if (entry.at("peerURLs").at(0) == member.GetPeerUrl()) return entry.at("ID");
  }
  return 0;
}

}  // namespace

std::optional<nlohmann::json> FetchRaftStatus(const EtcdCluster& cluster,
                                              const EtcdMember& member) {
  const auto variables = nlohmann::json::parse(
      FetchBody(cluster.tls, member.client_endpoint, "/debug/vars").value_or(""), nullptr,
      /*allow_exceptions=*/false);
  const auto status = variables.find("raft.status");
  if (status == variables.end()) return std::nullopt;
  return std::make_optional(*status);
}

absl::Status RecordMembership(const EtcdCluster& cluster) {
  return cluster.PutIfUnchanged(cluster.GetSelf(), GetMembershipKey(cluster), /*mod_revision=*/0,
                                "joined");
}

EtcdLeader::EtcdLeader(const EtcdCluster& cluster, const EtcdMember& member,
                       nlohmann::json raft_status)
    : cluster_(cluster), member_(member), raft_status_(std::move(raft_status)) {}

std::optional<EtcdLeader> EtcdLeader::FindLeader(const EtcdCluster& cluster) {
  std::vector<std::optional<nlohmann::json>> statuses(cluster.members.size());
  RunInParallel(statuses.size(), statuses.size(), [&](size_t index) {
    if (index != cluster.self_index)
      statuses[index] = FetchRaftStatus(cluster, cluster.members[index]);
  });
  std::optional<EtcdLeader> leader;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const std::optional<nlohmann::json>& status = statuses[index];
    if (!status.has_value() || status->at("raftState") != "StateLeader") continue;
    // A member that runs a restored snapshot by itself leads a cluster of one.
    if (status->at("progress").size() <= cluster.members.size() / 2) continue;
    if (leader.has_value() && leader->raft_status_.at("term") > status->at("term")) continue;
    leader.emplace(EtcdLeader(cluster, cluster.members[index], *status));
  }
  if (leader.has_value()) {
    leader->answer_count_ =
        std::ranges::count_if(statuses, [](const auto& status) { return status.has_value(); });
  }
  return leader;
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

bool EtcdLeader::MaySendSnapshot(const LogState& log) const {
  return raft_status_.at("commit").get<uint64_t>() > log.last_entry.index + kMaxLogLagEntryCount;
}

absl::Status EtcdLeader::CheckIsIntact() const {
  if (cluster_.members.size() <= 2) return absl::OkStatus();
  absl::Status status = CheckMajorityAgrees(cluster_, member_);
  if (!absl::IsFailedPrecondition(status)) return status;
  return absl::FailedPreconditionError(
      absl::StrCat(status.message(),
                   "; unless a majority replaces one of them, restore the whole cluster from "
                   "the intact one or from a backup"));
}

absl::StatusOr<bool> EtcdLeader::HasRemovedMember(const LogState& log) const {
  FF_ASSIGN_OR_RETURN(const nlohmann::json listing, RunEtcdctl({"member", "list"}));
  const auto has_id = [&](const nlohmann::json& entry) { return entry.at("ID") == log.member_id; };
  if (FindMemberId(listing, cluster_.GetSelf()) != 0 ||
      std::ranges::any_of(listing.at("members"), has_id)) {
    return false;
  }
  if (listing.at("header").at("cluster_id") == log.cluster_id) return true;
  FF_ASSIGN_OR_RETURN(const nlohmann::json range, RunEtcdctl({"get", GetMembershipKey(cluster_)}));
  return range.contains("kvs");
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
  // After an interruption, the removal must not look like the operator's.
  FF_RETURN_IF_ERROR(RunEtcdctl({"del", GetMembershipKey(cluster_)}).status());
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
