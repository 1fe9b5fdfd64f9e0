#include <unistd.h>

#include <iostream>
#include <thread>

#include "base/file_io.h"
#include "cli/admin_connection.h"
#include "cli/command.h"
#include "cli/fork_json.h"
#include "cli/listing.h"
#include "cli/pool_locator.h"

namespace flockfork {
namespace {

using Request = proto::AdminRequest;

constexpr Duration kDrainPollInterval = 500ms;

struct HostArguments {
  std::string host_name;
  bool is_json = false;
  bool should_cancel = false;
  bool should_not_wait = false;
};

// Orders host2 before host10.
auto GetSortKey(const proto::HostStatus& host) {
  const std::string& name = host.record().host().name();
  const size_t stem_length = name.find_last_not_of("0123456789") + 1;
  return std::tuple(name.substr(0, stem_length), name.size(), name);
}

absl::Status ListHosts(const HostArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  FF_ASSIGN_OR_RETURN(std::vector<proto::HostStatus> hosts, client.ListHosts());
  std::ranges::sort(hosts, {}, GetSortKey);
  Json rows = Json::array();
  for (const proto::HostStatus& host : hosts) rows.push_back(DescribeHost(host));
  PrintListing(rows, arguments.is_json);
  return absl::OkStatus();
}

// Detects a file that cannot move because only a host that is down can have it.
class EvacuationMonitor {
 public:
  absl::Status CheckProgress(const AdminClient& client, const proto::HostStatus& host) {
    if (std::exchange(replica_count_, host.replica_count()) != host.replica_count()) {
      check_interval_ = kFirstCheckInterval;
      check_time_ = Clock::now() + check_interval_;
    }
    if (replica_count_ == 0 || Clock::now() < check_time_) return absl::OkStatus();
    const std::string& host_name = host.record().host().name();
    const absl::Status status = client.ChangeHost(Request::CHECK_EVACUATION, host_name);
    check_interval_ = std::min(2 * check_interval_, kMaxCheckInterval);  // It reads a whole result.
    check_time_ = Clock::now() + check_interval_;
    return absl::IsDataLoss(status) ? status : absl::OkStatus();
  }

 private:
  static constexpr Duration kFirstCheckInterval = 10s;
  static constexpr Duration kMaxCheckInterval = 160s;

  uint32_t replica_count_ = 0;
  Duration check_interval_ = kFirstCheckInterval;
  TimePoint check_time_;
};

absl::Status WaitUntilDrained(const AdminClient& client, const std::string& host_name) {
  // Only its host knows a task queue, whose clones wait this long for a host without a lease.
  // After a restart of the daemon, a job forks again within this time too.
  constexpr Duration kQueueHostTimeout = 20s;
  TimePoint queue_expiry_time;
  uint64_t serving_incarnation = 0;
  std::string previous_load;
  EvacuationMonitor evacuation_monitor;
  while (true) {
    // Also before the first check: a fork that chose the host before the drain must become visible.
    std::this_thread::sleep_for(kDrainPollInterval);
    FF_ASSIGN_OR_RETURN(const std::vector<proto::HostStatus> hosts, client.ListHosts());
    const auto host = std::ranges::find(
        hosts, host_name, [](const auto& status) { return status.record().host().name(); });
    if (host == hosts.end() || !host->record().is_draining()) {
      return absl::CancelledError(absl::StrCat("the drain of ", host_name, " was canceled"));
    }
    const uint64_t incarnation = host->record().host().incarnation();
    if (host->is_up() && host->served_fork_count() > 0) {
      queue_expiry_time = Clock::now() + kQueueHostTimeout;
      serving_incarnation = incarnation;
    } else if (host->is_up() && incarnation == serving_incarnation) {
      queue_expiry_time = {};
    } else if (!host->is_up()) {
      serving_incarnation = 0;  // Its jobs may have lost their forks, and fork again at its return.
    }
    if (host->clone_count() + host->served_fork_count() + host->replica_count() == 0) {
      if (Clock::now() < queue_expiry_time) continue;
      const absl::Status status = host->is_up()
                                      ? client.ChangeHost(Request::CHECK_EVACUATION, host_name)
                                      : absl::OkStatus();
      if (absl::IsUnavailable(status)) continue;
      FF_RETURN_IF_ERROR(status);
      std::cout << host_name << " is drained\n";
      if (!host->is_up()) {
        std::cerr << "flockfork: " << host_name
                  << " is down, so its disk was not checked for quarantined files. If etcd has "
                     "been restored, start the host and repeat the command before you discard "
                     "that disk\n";
      }
      return absl::OkStatus();
    }
    std::string load =
        absl::StrFormat("waiting for %d clones, %d served forks and %d replicas\n",
                        host->clone_count(), host->served_fork_count(), host->replica_count());
    const auto is_ready = [](const proto::HostStatus& other) {
      return other.is_up() && !other.record().is_draining();
    };
    if (host->replica_count() > 0 && std::ranges::count_if(hosts, is_ready) < 2) {
      load += "the replicas need two hosts that are up and not draining\n";
    }
    if (!host->unread_fork_ids().empty()) {
      absl::StrAppendFormat(&load,
                            "the parent of fork %1$s has unread results; to stop waiting for it, "
                            "save them with `flockfork results %1$s`\n",
                            host->unread_fork_ids(0));
    }
    if (std::exchange(previous_load, load) != load) std::cerr << load;
    FF_RETURN_IF_ERROR(evacuation_monitor.CheckProgress(client, *host));
  }
}

void WarnOfDependentParents(const AdminClient& client, const std::string& host_name) {
  std::string address;  // A host serves the files of its detached parents under a new name too.
  for (const auto& host : client.ListHosts().value_or(std::vector<proto::HostStatus>())) {
    if (host.record().host().name() == host_name) address = host.record().host().address();
  }
  for (const auto& parent : client.ListParents().value_or(std::vector<proto::ParentStatus>())) {
    const proto::ParentRecord& record = parent.record();
    const bool has_address = !address.empty() && record.host().address() == address;
    if (record.host().name() != host_name && !has_address) continue;
    if (!record.image_id().empty()) {
      std::cerr << absl::StrFormat(
          "flockfork: the detached parent \"%s\" of uid %d gets the files that its image lacks "
          "from %s; to retire that host, run `serve --detach --replace` on another\n",
          record.name(), record.owner_uid(), host_name);
      continue;
    }
    std::cerr << absl::StrFormat(
        "flockfork: the attached parent \"%s\" of uid %d will end with %s; to keep it, serve it on "
        "another host or with --detach\n",
        record.name(), record.owner_uid(), host_name);
  }
}

absl::Status DrainHost(const HostArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  if (arguments.should_cancel) return client.ChangeHost(Request::RESUME_HOST, arguments.host_name);
  FF_RETURN_IF_ERROR(client.ChangeHost(Request::DRAIN_HOST, arguments.host_name));
  // Its listing of hosts also announces the drain to the host, which then leaves its jobs.
  WarnOfDependentParents(client, arguments.host_name);
  if (arguments.should_not_wait) return absl::OkStatus();
  return WaitUntilDrained(client, arguments.host_name);
}

absl::Status ForgetHost(const HostArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  return client.ChangeHost(Request::FORGET_HOST, arguments.host_name);
}

absl::Status PrintMetrics(const HostArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const HostLocation host, LocateHost(arguments.host_name));
  return AdminClient({host.admin_socket_path})
      .ReadMetrics(std::bind_front(WriteFully, STDOUT_FILENO));
}

}  // namespace

void AddHostCommands(CLI::App& app) {
  const auto arguments = std::make_shared<HostArguments>();
  const auto add_command = [&](const char* name, const char* description,
                               absl::Status (*run)(const HostArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    SetHandler(*command, [arguments, run] { return run(*arguments); });
    return command;
  };

  add_command("hosts", "List the pool's hosts", ListHosts)
      ->add_flag("--json", arguments->is_json, "Print JSON");

  CLI::App* drain = add_command(
      "drain", "Stop placing clones on a host, and wait until it can be shut down", DrainHost);
  drain->add_option("HOST", arguments->host_name)->required();
  drain->add_flag("--no-wait", arguments->should_not_wait, "Return at once");
  drain->add_flag("--cancel", arguments->should_cancel, "Return the host to service");

  add_command("forget", "Remove a host that is down from the list of hosts", ForgetHost)
      ->add_option("HOST", arguments->host_name)
      ->required();

  add_command("metrics", "Print one daemon's Prometheus metrics", PrintMetrics)
      ->add_option("--host", arguments->host_name, "A host of the local pool (default: host0)");
}

}  // namespace flockfork
