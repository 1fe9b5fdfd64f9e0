// `flockfork local`: a pool in network namespaces on this machine.
#include <algorithm>
#include <cmath>
#include <thread>

#include "base/subprocess.h"
#include "cli/command.h"
#include "cli/listing.h"
#include "client/admin_client.h"
#include "config/daemon_config.h"
#include "local/faults.h"
#include "local/for_each_node.h"
#include "local/host_directories.h"
#include "local/pool_lifecycle.h"
#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

constexpr double kMinLinkMbit = 0.01;
constexpr double kMaxLinkMbit = 200'000;
constexpr Duration kRejoinTimeout = 5s;
constexpr Duration kRejoinPollInterval = 20ms;

absl::StatusOr<std::filesystem::path> RequirePoolDirectory() {
  std::filesystem::path directory = GetPoolDirectory();
  if (!directory.empty()) return directory;
  return absl::FailedPreconditionError(absl::StrFormat(
      "%1$s is not set; choose the pool's state directory, e.g. `export %1$s=/tmp/flockfork`",
      kPoolVariable));
}

void SetPoolHandler(CLI::App& command, std::function<absl::Status(const RunningPool&)> handler) {
  SetHandler(command, [handler = std::move(handler)] {
    FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, RequirePoolDirectory());
    FF_ASSIGN_OR_RETURN(PoolLayout layout, PoolLayout::Load(directory));
    return handler(RunningPool(std::move(layout)));
  });
}

// Adds the argument HOST, and runs `handler` for each node that it selects, in parallel.
void SetNodeHandler(CLI::App& command,
                    std::function<absl::Status(const RunningPool&, const Node&)> handler) {
  const auto selection = std::make_shared<std::string>();
  command.add_option("HOST", *selection, "Host names separated by commas, or `all` for every host")
      ->required();
  SetPoolHandler(command, [selection, handler = std::move(handler)](const RunningPool& pool) {
    FF_ASSIGN_OR_RETURN(const std::vector<Node> nodes, pool.GetLayout().SelectNodes(*selection));
    return ForEachNode(nodes, [&](const Node& node) { return handler(pool, node); });
  });
}

// Adds a listing with one row per node, from `make_row`.
void AddListing(CLI::App& command, bool includes_stores,
                absl::StatusOr<nlohmann::ordered_json> (*make_row)(const RunningPool&,
                                                                   const Node&)) {
  const CLI::Option* json_flag =
      command.add_flag("--json")->description("Print JSON instead of a table");
  SetPoolHandler(command, [=](const RunningPool& pool) {
    nlohmann::ordered_json rows = nlohmann::ordered_json::array();
    for (const Node& node : pool.GetLayout().GetNodes()) {
      if (node.is_store && !includes_stores) continue;
      FF_ASSIGN_OR_RETURN(rows.emplace_back(), make_row(pool, node));
    }
    PrintListing(rows, json_flag->count() > 0);
    return absl::OkStatus();
  });
}

template <typename Number>
void AddLinkOptions(CLI::App& command, Number& link_mbit, Number& loss_percent) {
  // CLI::Range accepts NaN.
  const CLI::Validator is_number(
      [](const std::string& text) {
        return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
      },
      "");
  command.add_option("--link-mbit", link_mbit, "Cap of a link in each direction; 0 for none")
      ->check(is_number & (CLI::Range(kMinLinkMbit, kMaxLinkMbit) | CLI::Range(0.0, 0.0)));
  command.add_option("--loss-percent", loss_percent, "Share of packets that each receiver drops")
      ->check(is_number & CLI::Range(0.0, 100.0));
}

void AddUpCommand(CLI::App& local) {
  CLI::App& command = *local.add_subcommand("up", "Start a pool, and wait until it is ready");
  const auto options = std::make_shared<LocalPoolOptions>();
  command.add_option("--hosts", options->host_count, "Number of hosts")
      ->required()
      ->check(CLI::Range(1, kMaxLocalHostCount));
  command
      .add_option_function<std::string>(
          "--transport", [=](const std::string& name) { options->has_multicast = name != "relay"; },
          "With relay, the network drops multicast")
      ->default_str("multicast")
      ->check(CLI::IsMember({"multicast", "relay"}));
  AddLinkOptions(command, options->link_mbit, options->loss_percent);
  command.add_option("--mtu", options->mtu, "MTU of every link")
      ->capture_default_str()
      ->check(CLI::Range(1280, 65535));
  command
      .add_option("--disk-mib", options->disk_mib, "Give each host a tmpfs of this size as disk")
      ->check(CLI::Range(1, 1 << 20));
  command
      .add_option("--receive-cpus", options->receive_cpu_count,
                  "CPUs that deliver packets in a multicast pool; 0 leaves it to each sender's")
      ->capture_default_str()
      ->check(CLI::Range(0, CPU_SETSIZE));
  command
      .add_option("--host-directory", options->host_directories,
                  "Give each host an empty file system of its own at this path; repeatable")
      ->type_name("PATH");
  command.add_option("--set", options->settings, "A setting of every flockforkd; repeatable")
      ->type_name("KEY=VALUE");
  command.add_flag("--network-only", options->is_network_only, "Start no etcd and no flockforkd");
  SetHandler(command, [options] {
    FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, RequirePoolDirectory());
    return StartLocalPool(directory, *options);
  });
}

void AddDownCommand(CLI::App& local) {
  SetHandler(*local.add_subcommand("down", "End the pool's processes and delete its files"), [] {
    FF_ASSIGN_OR_RETURN(const std::filesystem::path directory, RequirePoolDirectory());
    return StopLocalPool(directory);
  });
}

// A host whose lease has expired registers again a moment after its fault ends, and a fork before
// that would not find it. A timeout is no error, because other faults may still be in effect.
absl::Status WaitForHostToRejoin(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const pid_t daemon_pid, pool.GetDaemonPid(node));
  FF_ASSIGN_OR_RETURN(const NodeState state, ReadNodeState(node));
  if (node.is_store || daemon_pid == 0 || state.is_paused || state.IsIsolated()) {
    return absl::OkStatus();
  }
  const auto is_rejoined = [&](const proto::HostStatus& host) {
    return host.is_up() && host.record().host().name() == node.name;
  };
  const AdminClient client({node.directory / kAdminSocketName});
  for (const TimePoint deadline = Clock::now() + kRejoinTimeout; Clock::now() < deadline;) {
    const auto hosts = client.ListHosts(deadline);
    if (hosts.ok() && std::ranges::any_of(*hosts, is_rejoined)) break;
    std::this_thread::sleep_for(kRejoinPollInterval);
  }
  return absl::OkStatus();
}

void AddFaultCommand(CLI::App& local) {
  CLI::App& command = *local.add_subcommand("fault", "Inject a fault into a host or etcd member");
  const auto action_name = std::make_shared<std::string>();
  SetNodeHandler(command, [action_name](const RunningPool& pool, const Node& node) {
    FF_RETURN_IF_ERROR(InjectFault(pool, node, *action_name));
    const bool is_recovery = *action_name == "heal" || *action_name == "resume";
    return is_recovery ? WaitForHostToRejoin(pool, node) : absl::OkStatus();
  });
  command.add_option("ACTION", *action_name, "One of the actions below")->required();
  std::string footer = "Actions:";
  for (const FaultAction& action : GetFaultActions()) {
    absl::StrAppendFormat(&footer, "\n  %-27s %s", std::string(action.name),
                          std::string(action.description));
  }
  command.footer(footer);
}

void AddLinkCommand(CLI::App& local) {
  CLI::App& command = *local.add_subcommand("link", "Change the cap or the loss of a host's link");
  const auto change = std::make_shared<LinkChange>();
  AddLinkOptions(command, change->link_mbit, change->loss_percent);
  SetNodeHandler(command, [change](const RunningPool& pool, const Node& node) {
    return ChangeLink(pool, node, *change);
  });
}

void AddExecCommand(CLI::App& local) {
  CLI::App& command = *local.add_subcommand("exec", "Run any program as a process of a host");
  const auto node_name = std::make_shared<std::string>();
  const auto program = std::make_shared<std::vector<std::string>>();
  command.add_option("HOST", *node_name, "A host or etcd member")->required();
  AddProgramArgument(command, *program);
  SetPoolHandler(command, [=](const RunningPool& pool) {
    FF_ASSIGN_OR_RETURN(const Node node, pool.GetLayout().FindNode(*node_name));
    FF_ASSIGN_OR_RETURN(const NetworkNamespace node_namespace, pool.OpenNamespace(node));
    FF_RETURN_IF_ERROR(node_namespace.Enter());
    FF_RETURN_IF_ERROR(EnterHostDirectories(pool.GetLayout(), node));
    setenv(guest_protocol::kSocketPathVariable, (node.directory / kGuestSocketName).c_str(), 1);
    return ExecuteProgram(*program);
  });
}

absl::StatusOr<nlohmann::ordered_json> MakeTrafficRow(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const NetworkNamespace node_namespace, pool.OpenNamespace(node));
  FF_ASSIGN_OR_RETURN(const TrafficCounters counters, ReadTrafficCounters(node_namespace));
  return nlohmann::ordered_json{{"host", node.name},
                                {"sent_bytes", counters.sent_bytes},
                                {"received_bytes", counters.received_bytes}};
}

absl::StatusOr<nlohmann::ordered_json> MakeStatusRow(const RunningPool& pool, const Node& node) {
  FF_ASSIGN_OR_RETURN(const pid_t pid, pool.GetDaemonPid(node));
  FF_ASSIGN_OR_RETURN(const NodeState state, ReadNodeState(node));
  return nlohmann::ordered_json{{"host", node.name},
                                {"address", node.address},
                                {"pid", pid},
                                {"link_mbit", state.link_mbit},
                                {"loss_percent", state.loss_percent},
                                {"is_paused", state.is_paused},
                                {"is_isolated", state.IsIsolated()}};
}

}  // namespace

void AddLocalCommands(CLI::App& app) {
  CLI::App& local = *app.add_subcommand("local", "Manage the local pool in FLOCKFORK_POOL");
  local.require_subcommand(1);
  AddUpCommand(local);
  AddDownCommand(local);
  AddFaultCommand(local);
  AddLinkCommand(local);
  AddExecCommand(local);
  AddListing(*local.add_subcommand("traffic", "List the byte counters of each host's interface"),
             /*includes_stores=*/false, MakeTrafficRow);
  AddListing(*local.add_subcommand("status", "List each node's address, daemon PID and faults"),
             /*includes_stores=*/true, MakeStatusRow);
}

}  // namespace flockfork
