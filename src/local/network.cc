#include "local/network.h"

#include <absl/strings/substitute.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <sstream>

#include "base/subprocess.h"
#include "base/text_file.h"
#include "local/for_each_node.h"

namespace flockfork {
namespace {

constexpr char kGatewayAddress[] = "10.70.0.1";
constexpr char kGatewayMacAddress[] = "02:00:0a:46:00:01";

// A sender's queue pushes back on its sockets; a switch port's queue drops.
constexpr double kSenderQueueSeconds = 0.05;
constexpr double kPortQueueSeconds = 0.02;
constexpr double kMinQueueBytes = 256 << 10;
// The bucket absorbs late timers, and passes a 64 KiB GSO packet without segmenting it.
constexpr double kBurstSeconds = 0.004;
constexpr double kMinBurstBytes = 128 << 10;

constexpr int kLossResolution = 1'000'000;

// Runs the commands in `script` with one process of `program`: ip, bridge, tc or nft.
absl::Status RunScript(const NetworkNamespace& network_namespace, const std::string& program,
                       const std::string& script) {
  return network_namespace.RunInside([&] {
    return RunProgram({program, program == "nft" ? "--file" : "-batch", "-"}, script).status();
  });
}

// Sets per-namespace sysctls. One that this kernel lacks belongs to a feature that is off anyway.
absl::Status SetSysctls(const NetworkNamespace& network_namespace,
                        const std::vector<std::pair<std::string, std::string>>& settings) {
  return network_namespace.RunInside([&] {
    for (const auto& [name, value] : settings) {
      const std::filesystem::path path = "/proc/sys/net/" + name;
      if (std::filesystem::exists(path)) FF_RETURN_IF_ERROR(WriteTextFile(path, value));
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<NetworkNamespace> CreateIpv4Namespace() {
  FF_ASSIGN_OR_RETURN(NetworkNamespace network_namespace, NetworkNamespace::Create());
  FF_RETURN_IF_ERROR(SetSysctls(network_namespace, {{"ipv6/conf/default/disable_ipv6", "1"}}));
  return network_namespace;
}

// Multicast is bridged, and reaches only the ports that joined the group. Unicast is routed through
// br0, so each node has one permanent neighbour and there is no ARP: the kernel's neighbour table
// is shared by all namespaces, and by default holds all pairs of only 32 hosts.
absl::Status ConfigureSwitch(const PoolNetwork& network, const std::vector<Node>& nodes, int mtu) {
  FF_RETURN_IF_ERROR(
      SetSysctls(network.switch_namespace, {{"ipv4/ip_forward", "1"},
                                            {"ipv4/conf/all/send_redirects", "0"},
                                            {"ipv4/conf/default/send_redirects", "0"},
                                            {"bridge/bridge-nf-call-iptables", "0"}}));
  // Intervals are in centiseconds. Snooping starts one response interval after the first query.
  std::string links = absl::Substitute(
      "link add br0 address $0 mtu $1 type bridge mcast_snooping 1 mcast_router 0 "
      "mcast_query_interval 500 mcast_startup_query_interval 100 mcast_query_response_interval 10\n"
      "link set br0 type bridge mcast_querier 1\n"
      "address add $2/16 dev br0\n",
      kGatewayMacAddress, mtu, kGatewayAddress);
  std::string neighbours = "link set br0 up\n";
  std::string ports;
  for (const Node& node : nodes) {
    absl::SubstituteAndAppend(
        &links, "link add $0 up master br0 mtu $1 type veth peer eth0 address $2 mtu $1 netns $3\n",
        node.name, mtu, node.mac_address, network.node_namespaces[node.index].GetPath());
    absl::SubstituteAndAppend(&neighbours, "neighbour add $0 lladdr $1 dev br0 nud permanent\n",
                              node.address, node.mac_address);
    absl::SubstituteAndAppend(
        &ports,
        "link set dev $0 learning off flood off mcast_flood off mcast_router 0 fastleave on\n"
        "fdb add $1 dev $0 master static\n",
        node.name, node.mac_address);
  }
  FF_RETURN_IF_ERROR(RunScript(network.switch_namespace, "ip", links + neighbours));
  return RunScript(network.switch_namespace, "bridge", ports);
}

absl::Status ConfigureNode(const NetworkNamespace& node_namespace, const Node& node) {
  return RunScript(node_namespace, "ip",
                   absl::Substitute("link set lo up\n"
                                    "link set eth0 up\n"
                                    "address add $0/32 dev eth0\n"
                                    "neighbour add $1 lladdr $2 dev eth0 nud permanent\n"
                                    "route add 10.70.0.0/16 via $1 dev eth0 onlink\n"
                                    "route add 224.0.0.0/4 dev eth0\n",
                                    node.address, kGatewayAddress, kGatewayMacAddress));
}

absl::Status SetRate(const NetworkNamespace& network_namespace, const std::string& device,
                     double link_mbit, double queue_seconds) {
  if (link_mbit == 0) {
    return RunScript(network_namespace, "tc", absl::Substitute("qdisc del dev $0 root\n", device));
  }
  const double bytes_per_second = link_mbit * 1e6 / 8;
  return RunScript(
      network_namespace, "tc",
      absl::StrFormat("qdisc replace dev %s root tbf rate %.0fbit burst %.0f limit %.0f\n", device,
                      link_mbit * 1e6, std::max(bytes_per_second * kBurstSeconds, kMinBurstBytes),
                      std::max(bytes_per_second * queue_seconds, kMinQueueBytes)));
}

// Atomically replaces the rules for packets that enter or leave `device`.
absl::Status SetFilter(const NetworkNamespace& network_namespace, const std::string& device,
                       const std::string& ingress_rules, const std::string& egress_rules) {
  std::string script = absl::Substitute("add table netdev $0\ndelete table netdev $0\n", device);
  for (const auto& [hook, rules] :
       {std::pair{"ingress", ingress_rules}, {"egress", egress_rules}}) {
    if (rules.empty()) continue;
    absl::SubstituteAndAppend(
        &script,
        "table netdev $0 {\nchain on_$1 {\ntype filter hook $1 device $0 priority 0\n$2}\n}\n",
        device, hook, rules);
  }
  return RunScript(network_namespace, "nft", script);
}

// A veth pair passes a GSO packet whole, and a drop would take all of its datagrams. The node
// therefore passes what it receives through an ifb device, which segments, and then draws once for
// each datagram. Segmenting at the switch port would run on the sender's CPU, for every receiver.
absl::Status SetLoss(const NetworkNamespace& node_namespace, double old_percent,
                     double new_percent) {
  const int64_t threshold = std::llround(new_percent / 100 * kLossResolution);
  if (old_percent == 0) {
    FF_RETURN_IF_ERROR(RunScript(
        node_namespace, "ip", "link add segmenter up txqueuelen 10000 gso_max_segs 1 type ifb\n"));
  }
  std::string script = "add table ip loss\ndelete table ip loss\n";
  if (threshold > 0) {
    absl::SubstituteAndAppend(&script,
                              "table ip loss {\nchain draw {\ntype filter hook prerouting priority "
                              "raw\niif eth0 numgen random mod $0 <= $1 drop\n}\n}\n",
                              kLossResolution, threshold - 1);
  }
  FF_RETURN_IF_ERROR(
      SetFilter(node_namespace, "eth0", new_percent > 0 ? "fwd to segmenter\n" : "", ""));
  FF_RETURN_IF_ERROR(RunScript(node_namespace, "nft", script));
  return new_percent > 0 ? absl::OkStatus()
                         : RunScript(node_namespace, "ip", "link delete segmenter\n");
}

// Blocked packets are dropped at the switch port, so that the sender gets no error.
std::string GetPortRules(bool is_blocked, bool is_multicast_blocked) {
  if (is_blocked) return "drop\n";
  return is_multicast_blocked ? "ip daddr 224.0.0.0/4 ip protocol != igmp drop\n" : "";
}

std::pair<std::string, std::string> GetPortRules(const NodeState& state) {
  return {GetPortRules(state.is_outbound_blocked, state.is_multicast_blocked),
          GetPortRules(state.is_inbound_blocked, state.is_multicast_blocked)};
}

}  // namespace

absl::StatusOr<PoolNetwork> CreateNetwork(const std::vector<Node>& nodes, int mtu) {
  FF_ASSIGN_OR_RETURN(NetworkNamespace switch_namespace, CreateIpv4Namespace());
  PoolNetwork network{std::move(switch_namespace)};
  while (network.node_namespaces.size() < nodes.size()) {
    FF_ASSIGN_OR_RETURN(NetworkNamespace node_namespace, CreateIpv4Namespace());
    network.node_namespaces.push_back(std::move(node_namespace));
  }
  FF_RETURN_IF_ERROR(ConfigureSwitch(network, nodes, mtu));
  FF_RETURN_IF_ERROR(ForEachNode(nodes, [&](const Node& node) {
    return ConfigureNode(network.node_namespaces[node.index], node);
  }));
  return network;
}

absl::Status DisableMulticast(const PoolNetwork& network) {
  // Without snooping all multicast is flooded, and no port accepts flooded multicast.
  return RunScript(network.switch_namespace, "ip",
                   "link set br0 type bridge mcast_querier 0 mcast_snooping 0\n");
}

absl::Status UpdateLink(const Link& link, const NodeState& old_state, const NodeState& new_state) {
  if (const double link_mbit = new_state.link_mbit; link_mbit != old_state.link_mbit) {
    FF_RETURN_IF_ERROR(SetRate(link.node_namespace, "eth0", link_mbit, kSenderQueueSeconds));
    FF_RETURN_IF_ERROR(
        SetRate(link.switch_namespace, link.node.name, link_mbit, kPortQueueSeconds));
  }
  if (new_state.loss_percent != old_state.loss_percent) {
    FF_RETURN_IF_ERROR(
        SetLoss(link.node_namespace, old_state.loss_percent, new_state.loss_percent));
  }
  if (const auto rules = GetPortRules(new_state); rules != GetPortRules(old_state)) {
    return SetFilter(link.switch_namespace, link.node.name, rules.first, rules.second);
  }
  return absl::OkStatus();
}

absl::StatusOr<TrafficCounters> ReadTrafficCounters(const NetworkNamespace& node_namespace) {
  std::string table;
  FF_RETURN_IF_ERROR(node_namespace.RunInside([&] {
    FF_ASSIGN_OR_RETURN(table, ReadTextFile("/proc/thread-self/net/dev"));
    return absl::OkStatus();
  }));
  // A row has eight receive counters and then the transmit counters; each group starts with bytes.
  constexpr std::string_view kRowLabel = "eth0:";
  constexpr size_t kSentBytesColumn = 8;
  const size_t row_offset = table.find(kRowLabel);
  if (row_offset == std::string::npos) return absl::NotFoundError("the interface eth0 is missing");
  std::istringstream row(table.substr(row_offset + kRowLabel.size()));
  std::array<uint64_t, kSentBytesColumn + 1> columns{};
  for (uint64_t& column : columns) row >> column;
  return TrafficCounters{.sent_bytes = columns[kSentBytesColumn], .received_bytes = columns[0]};
}

}  // namespace flockfork
