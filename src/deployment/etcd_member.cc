#include "deployment/etcd_member.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/subprocess.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

constexpr Duration kReplacementRetryInterval = 500ms;
// No backup is taken and restored in less time, and a restart takes less.
constexpr Duration kMaxTrustedDataAge = 60s;
constexpr int kEtcdNiceValue = -20;

// A member's name is its address, and its peer port follows its client port.
struct Member {
  std::string name;
  std::string client_url;
  std::string peer_url;
};

struct Cluster {
  Member self;
  std::vector<Member> others;
};

absl::StatusOr<Cluster> GetCluster(const DaemonConfig& config) {
  Cluster cluster;
  for (const std::string& endpoint : config.etcd_endpoints) {
    const auto [address, client_port] = *ParseEtcdEndpoint(endpoint);
    const Member member{address, "https://" + endpoint,
                        absl::StrCat("https://", address, ":", client_port + 1)};
    if (member.name == config.address) {
      cluster.self = member;
    } else {
      cluster.others.push_back(member);
    }
  }
  if (cluster.self.name.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "address %s is not one of etcd_endpoints, so this host runs no member", config.address));
  }
  return cluster;
}

std::filesystem::path GetEtcdDirectory(const DaemonConfig& config) {
  return config.data_directory / "etcd";
}

std::filesystem::path GetFounderMarkerPath(const DaemonConfig& config) {
  return GetEtcdDirectory(config) / "founder";
}

std::filesystem::path GetIdentityPath(const DaemonConfig& config) {
  return GetEtcdDirectory(config) / "directory-identity";
}

std::filesystem::path GetLogDirectory(const DaemonConfig& config) {
  return GetEtcdDirectory(config) / "member" / "wal";
}

bool HasWriteAheadLog(const DaemonConfig& config) {
  return std::filesystem::exists(GetLogDirectory(config));
}

// A copy of the directory has another inode number or, if that is reused, another creation time.
std::string GetDirectoryIdentity(const DaemonConfig& config) {
  struct statx attributes {};
  statx(AT_FDCWD, GetEtcdDirectory(config).c_str(), 0, STATX_INO | STATX_BTIME, &attributes);
  return absl::StrFormat("%d %d.%09d\n", attributes.stx_ino, attributes.stx_btime.tv_sec,
                         attributes.stx_btime.tv_nsec);
}

absl::Status RecordDirectoryIdentity(const DaemonConfig& config) {
  std::filesystem::create_directories(GetEtcdDirectory(config));
  std::filesystem::permissions(GetEtcdDirectory(config), std::filesystem::perms::owner_all);
  const std::string identity = GetDirectoryIdentity(config);
  if (ReadTextFile(GetIdentityPath(config)).value_or("") == identity) return absl::OkStatus();
  return WriteTextFile(GetIdentityPath(config), identity);
}

bool IsDataCopied(const DaemonConfig& config) {
  const std::string identity = ReadTextFile(GetIdentityPath(config)).value_or("");
  return !identity.empty() && identity != GetDirectoryIdentity(config);
}

// A snapshot of the whole disk keeps the inodes, and also the times of the last writes.
bool IsDataOld(const DaemonConfig& config) {
  const auto oldest_time = std::filesystem::file_time_type::clock::now() - kMaxTrustedDataAge;
  return std::ranges::all_of(
      std::filesystem::directory_iterator(GetLogDirectory(config)),
      [&](const auto& file) { return file.last_write_time() < oldest_time; });
}

// Runs `etcdctl ARGUMENTS...` against the other members, and returns its output.
absl::StatusOr<nlohmann::json> RunEtcdctl(const DaemonConfig& config, const Cluster& cluster,
                                          const std::vector<std::string>& arguments) {
  const auto append_url = [](std::string* text, const Member& member) {
    text->append(member.client_url);
  };
  std::vector<std::string> command = {
      "etcdctl",
      "--endpoints=" + absl::StrJoin(cluster.others, ",", append_url),
      "--cacert=" + config.tls.ca_path.string(),
      "--cert=" + config.tls.certificate_path.string(),
      "--key=" + config.tls.key_path.string(),
      "--command-timeout=3s",
      "--write-out=json"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  FF_ASSIGN_OR_RETURN(const std::string output, RunProgram(command));
  return nlohmann::json::parse(output);
}

// Runs `etcdctl member ARGUMENTS...`, and returns its member list.
absl::StatusOr<nlohmann::json> RunMemberCommand(const DaemonConfig& config, const Cluster& cluster,
                                                std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "member");
  FF_ASSIGN_OR_RETURN(const nlohmann::json output, RunEtcdctl(config, cluster, arguments));
  return output.at("members");
}

// Sets the member's data aside if it may come from a backup and the others have a quorum, and so
// every committed entry. Without that quorum, data that is merely old is the best there is.
void DiscardDoubtfulData(const DaemonConfig& config, const Cluster& cluster) {
  if (cluster.others.empty() || !HasWriteAheadLog(config)) return;
  if (!IsDataCopied(config) && !IsDataOld(config)) return;
  const std::filesystem::path directory = GetEtcdDirectory(config);
  while (!RunEtcdctl(config, cluster, {"get", "/"}).ok()) {
    if (!IsDataCopied(config)) return;
    spdlog::warn(
        "{} is a copy and may lack votes and entries; waiting for a healthy quorum. To restore the "
        "whole cluster from such copies, run `flockfork store init` on each member's host",
        directory.string());
    std::this_thread::sleep_for(kReplacementRetryInterval);
  }
  const std::filesystem::path discarded_path = directory / "discarded-member";
  spdlog::warn("this member's data may be from a backup; moving it to {}", discarded_path.string());
  std::filesystem::remove_all(discarded_path);
  std::filesystem::rename(directory / "member", discarded_path);
}

// Gives this member a new ID, and returns the value of --initial-cluster with which it joins. Safe
// to repeat after a failure at any step.
absl::StatusOr<std::string> ReplaceMember(const DaemonConfig& config, const Cluster& cluster) {
  FF_ASSIGN_OR_RETURN(nlohmann::json members, RunMemberCommand(config, cluster, {"list"}));
  for (const nlohmann::json& member : members) {
    if (member.at("peerURLs").at(0) != cluster.self.peer_url) continue;
    const std::string id = absl::StrCat(absl::Hex(member.at("ID").get<uint64_t>()));
    FF_RETURN_IF_ERROR(RunMemberCommand(config, cluster, {"remove", id}).status());
  }
  FF_ASSIGN_OR_RETURN(
      members, RunMemberCommand(config, cluster,
                                {"add", cluster.self.name, "--peer-urls", cluster.self.peer_url}));
  std::vector<std::string> entries;
  for (const nlohmann::json& member : members) {
    // A member has no name until it has started; only this member's own name is significant.
    const std::string peer_url = member.at("peerURLs").at(0);
    const std::string name =
        peer_url == cluster.self.peer_url ? cluster.self.name : member.at("ID").dump();
    entries.push_back(absl::StrCat(name, "=", peer_url));
  }
  return absl::StrJoin(entries, ",");
}

absl::StatusOr<std::vector<std::string>> GetJoinArguments(const DaemonConfig& config,
                                                          const Cluster& cluster) {
  // A marker beside data was left by `store init` before the data was copied into the directory.
  if (HasWriteAheadLog(config)) std::filesystem::remove(GetFounderMarkerPath(config));
  DiscardDoubtfulData(config, cluster);
  if (HasWriteAheadLog(config)) return std::vector<std::string>{"--initial-cluster-state=existing"};
  if (std::filesystem::remove(GetFounderMarkerPath(config))) {
    std::string members = absl::StrCat(cluster.self.name, "=", cluster.self.peer_url);
    for (const Member& other : cluster.others) {
      absl::StrAppend(&members, ",", other.name, "=", other.peer_url);
    }
    return std::vector<std::string>{"--initial-cluster-state=new", "--initial-cluster=" + members};
  }
  const std::string problem = absl::StrFormat(
      "%s has no data. For a new pool, run `flockfork store init` on each member's host first",
      GetEtcdDirectory(config).string());
  if (cluster.others.empty()) return absl::FailedPreconditionError(problem);
  spdlog::warn("{}. Asking the other members to replace this one", problem);
  while (true) {
    const absl::StatusOr<std::string> members = ReplaceMember(config, cluster);
    if (members.ok()) {
      return std::vector<std::string>{"--initial-cluster-state=existing",
                                      "--initial-cluster=" + *members};
    }
    spdlog::warn("waiting for a healthy quorum: {}", members.status().ToString());
    std::this_thread::sleep_for(kReplacementRetryInterval);
  }
}

}  // namespace

absl::Status InitializeEtcdMember(const DaemonConfig& config) {
  FF_RETURN_IF_ERROR(GetCluster(config).status());
  if (HasWriteAheadLog(config)) {
    if (IsDataCopied(config)) return RecordDirectoryIdentity(config);
    return absl::FailedPreconditionError(
        absl::StrFormat("%s already holds an etcd member; start it with `flockfork store run`",
                        GetEtcdDirectory(config).string()));
  }
  FF_RETURN_IF_ERROR(RecordDirectoryIdentity(config));
  return WriteTextFile(GetFounderMarkerPath(config), "");
}

absl::Status ExecuteEtcdMember(const DaemonConfig& config) {
  FF_ASSIGN_OR_RETURN(const Cluster cluster, GetCluster(config));
  FF_ASSIGN_OR_RETURN(const std::filesystem::path program, FindProgram("etcd"));
  FF_ASSIGN_OR_RETURN(std::vector<std::string> command, GetJoinArguments(config, cluster));
  command.insert(command.begin(),
                 {program.string(), "--name=" + cluster.self.name,
                  "--data-dir=" + GetEtcdDirectory(config).string(),
                  "--listen-client-urls=" + cluster.self.client_url,
                  "--advertise-client-urls=" + cluster.self.client_url,
                  "--listen-peer-urls=" + cluster.self.peer_url,
                  "--initial-advertise-peer-urls=" + cluster.self.peer_url,
                  // A member that returns from a partition must not depose a healthy leader.
                  "--pre-vote=true",
                  // The default keeps 100,000 log entries in memory.
                  "--snapshot-count=10000", "--enable-grpc-gateway=false", "--logger=zap"});
  for (const std::string prefix : {"--", "--peer-"}) {
    command.insert(command.end(), {prefix + "client-cert-auth=true",
                                   prefix + "trusted-ca-file=" + config.tls.ca_path.string(),
                                   prefix + "cert-file=" + config.tls.certificate_path.string(),
                                   prefix + "key-file=" + config.tls.key_path.string()});
  }
  FF_RETURN_IF_ERROR(RecordDirectoryIdentity(config));
  // A member that waits for a CPU behind clones lets healthy hosts' leases expire. Best effort.
  setpriority(PRIO_PROCESS, 0, kEtcdNiceValue);
  // With the kernel's automatic grouping, a nice value counts only within its session.
  if (getsid(0) == getpid()) {
    WriteTextFile("/proc/self/autogroup", absl::StrCat(kEtcdNiceValue)).IgnoreError();
  }
  return ExecuteProgram(command);
}

}  // namespace flockfork
