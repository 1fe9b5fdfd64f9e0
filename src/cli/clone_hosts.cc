#include "cli/clone_hosts.h"

#include <sys/utsname.h>

#include "cli/admin_connection.h"
#include "cli/environment.h"
#include "slurm/default_clone_hosts.h"
#include "slurm/host_list.h"

namespace flockfork {
namespace {

bool IsListFromUser(const std::string& option_value) {
  return !option_value.empty() || !GetVariable(guest_protocol::kCloneHostsVariable).empty();
}

std::string DescribeCloneHosts(const std::string& option_value) {
  const std::string host_list = ResolveCloneHosts(option_value);
  if (host_list.empty() || host_list == kAllHosts) return "the pool";
  if (!option_value.empty()) return "--clone-hosts " + host_list;
  if (!IsListFromUser(option_value)) return "the Slurm allocation " + host_list;
  return absl::StrCat(guest_protocol::kCloneHostsVariable, "=", host_list);
}

absl::Status CheckNamesAreKnown(const HostNameSet& names,
                                const std::vector<proto::HostStatus>& hosts) {
  HostNameSet known_names;
  for (const proto::HostStatus& host : hosts) known_names.insert(host.record().host().name());
  for (const std::string& name : names) {
    if (ContainsHost(known_names, name)) continue;
    return absl::NotFoundError(
        absl::StrFormat("the pool has no host %s; see `flockfork hosts`", name));
  }
  return absl::OkStatus();
}

std::string GetHostName(const HostLocation& host) {
  if (!host.host_name.empty()) return host.host_name;
  if (std::string name = GetVariable("SLURMD_NODENAME"); !name.empty()) return name;
  utsname system_names{};
  uname(&system_names);
  return system_names.nodename;
}

}  // namespace

std::string ResolveCloneHosts(const std::string& option_value) {
  std::string host_list = option_value;
  if (host_list.empty()) VisitDefaultCloneHosts([&](std::string_view part) { host_list += part; });
  return host_list;
}

absl::Status CheckCloneHosts(const std::string& option_value, const HostLocation* parent_host,
                             std::optional<uint32_t> clone_count) {
  const std::string description = DescribeCloneHosts(option_value);
  const absl::StatusOr<HostNameSet> names = ExpandCloneHosts(ResolveCloneHosts(option_value));
  if (!names.ok()) return AddContext(names.status(), description + " is not a host list");
  if (names->empty() && !clone_count.has_value()) return absl::OkStatus();

  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  FF_ASSIGN_OR_RETURN(const std::vector<proto::HostStatus> hosts, client.ListHosts());
  if (IsListFromUser(option_value)) {
    FF_RETURN_IF_ERROR(AddContext(CheckNamesAreKnown(*names, hosts), description));
  }
  HostNameSet parent_names;
  if (parent_host != nullptr) parent_names.insert(GetHostName(*parent_host));
  uint32_t usable_count = 0;
  for (const proto::HostStatus& host : hosts) {
    const std::string& name = host.record().host().name();
    if (!IsHostAllowed(*names, name) || ContainsHost(parent_names, name)) continue;
    ++usable_count;
  }
  // A job waits in the queue for hosts that are down.
  if (usable_count >= clone_count.value_or(1)) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s besides the parent's, but %s has %d that `flockfork hosts` lists; add hosts%s",
      clone_count > 1 ? absl::StrFormat("--clones %1$d needs %1$d hosts", clone_count.value_or(1))
                      : "a clone needs a host",
      description, usable_count, usable_count > 0 ? " or lower --clones" : ""));
}

}  // namespace flockfork
