#include <arpa/inet.h>

#include <csignal>

#include "base/fd_wait.h"
#include "base/unique_fd.h"
#include "certificates/certificates.h"
#include "doctor/diagnosis.h"
#include "etcd_member/etcd_cluster.h"
#include "etcd_member/member_https.h"
#include "slurm/job_query.h"

namespace flockfork {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kRenewalPeriod = 30 * 24h;

sockaddr_in MakeSocketAddress(const std::string& address, int port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(address.c_str())}};
}

absl::Status CheckAddressIsLocal(const std::string& address) {
  const UniqueFd probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in local_address = MakeSocketAddress(address, /*port=*/0);
  if (bind(probe.Get(), reinterpret_cast<const sockaddr*>(&local_address), sizeof local_address) !=
      0) {
    return MakeErrnoError("cannot bind %s", address);
  }
  return absl::OkStatus();
}

// A blocking connect(2) with a timeout fails with EINTR even without a signal handler.
absl::Status CheckReachable(const EtcdEndpoint& endpoint) {
  const UniqueFd probe(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in address = MakeSocketAddress(endpoint.address, endpoint.port);
  if (connect(probe.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return MakeErrnoError("cannot connect");
  }
  int error = ETIMEDOUT;
  if (WaitForFdEvents(probe.Get(), POLLOUT, Clock::now() + kConnectTimeout)) {
    socklen_t size_bytes = sizeof error;
    getsockopt(probe.Get(), SOL_SOCKET, SO_ERROR, &error, &size_bytes);
  }
  return absl::ErrnoToStatus(error, "cannot connect");
}

// A member refuses a certificate that is valid by itself, but from another authority.
absl::Status CheckEtcdAcceptsCertificate(const DaemonConfig::Tls& tls,
                                         const EtcdEndpoint& endpoint) {
  constexpr int kMaxTryCount = 3;
  std::signal(SIGPIPE, SIG_IGN);
  absl::Status status;
  for (int try_count = 0; try_count < kMaxTryCount; ++try_count) {
    status = FetchBody(tls, endpoint, "/version").status();
    if (status.ok()) break;
  }
  return status;
}

absl::Status CheckFreeDiskSpace(const DaemonConfig& config) {
  std::filesystem::path directory = config.data_directory;
  while (!std::filesystem::exists(directory)) directory = directory.parent_path();
  const uint64_t free_bytes = std::filesystem::space(directory).available;
  if (free_bytes >= config.min_free_disk_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrFormat("%s has %d MiB free, and min_free_disk_mib is %d", directory.string(),
                      free_bytes >> 20, config.min_free_disk_bytes >> 20));
}

}  // namespace

std::vector<Diagnosis> DiagnoseDeployment(const DaemonConfig& config) {
  const std::string certificate_remedy =
      "Issue this host's files again with `flockfork certificates`, from the pool's authority. "
      "If ca.crt itself expires, issue all hosts' files into a new --output-directory.";
  std::vector<Diagnosis> diagnoses = {
      {"address", CheckAddressIsLocal(config.address),
       "Set `address` to one of those that `ip address` lists."},
      {"certificate", VerifyCertificate(config.tls, /*time_from_now=*/0s), certificate_remedy},
      {"certificate in 30 days", VerifyCertificate(config.tls, kRenewalPeriod), certificate_remedy,
       /*is_required=*/false},
      {"disk space", CheckFreeDiskSpace(config),
       "Free space, for example with `flockfork remove FORK_ID`."},
      DiagnoseCloneLimits(config.GetAdminSocketPath()),
  };
  if (const absl::StatusOr<EtcdCluster> cluster = EtcdCluster::Create(config); cluster.ok()) {
    // Only etcd verifies addresses.
    diagnoses.push_back({"address in the certificate",
                         VerifyCertificate(config.tls, /*time_from_now=*/0s, config.address),
                         certificate_remedy});
    for (const EtcdMember& member : cluster->members) {
      const EtcdEndpoint endpoint = member.GetReportEndpoint();
      diagnoses.push_back({absl::StrCat("etcd report port ", endpoint.address, ":", endpoint.port),
                           CheckReachable(endpoint),
                           "Open this TCP port between the members, which need it after a boot."});
    }
  }
  for (const std::string& endpoint : config.etcd_endpoints) {
    diagnoses.push_back({"etcd member " + endpoint, CheckReachable(*ParseEtcdEndpoint(endpoint)),
                         "Start flockfork-store.service on that host, and open its TCP port."});
    if (!diagnoses.back().status.ok() || !VerifyCertificate(config.tls, /*time_from_now=*/0s).ok())
      continue;
    diagnoses.back() = {
        "etcd member " + endpoint,
        CheckEtcdAcceptsCertificate(config.tls, *ParseEtcdEndpoint(endpoint)),
        "Start a majority of the members, with certificates of one authority. After a change of "
        "ca.crt, restart flockfork-store and flockforkd on all hosts."};
  }
  if (config.requires_slurm_allocation) {
    diagnoses.push_back({"Slurm node " + config.host_name, CheckIsSlurmNode(config.host_name),
                         "slurm.require_allocation needs the package slurm-client, a running "
                         "slurmctld, and a host_name that matches the node's name."});
  }
  return diagnoses;
}

}  // namespace flockfork
