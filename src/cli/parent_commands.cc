#include "cli/admin_connection.h"
#include "cli/listing.h"
#include "cli/map_program.h"
#include "cli/pool_locator.h"
#include "map/resident/resident_parent.h"

namespace flockfork {
namespace {

struct ServeArguments {
  std::string name;
  MapProgram program;
  bool is_detached = false;
  bool replaces_parent = false;
};

struct RemoveArguments {
  std::string name;
  std::optional<uid_t> owner_uid;
};

absl::Status RunServeCommand(const ServeArguments& arguments) {
  const MapProgram& program = arguments.program;
  FF_ASSIGN_OR_RETURN(const HostLocation host, LocateHost(program.launch_options.host_name));
  FF_RETURN_IF_ERROR(EnterHostFiles(host));
  return ServeResidentParent(
      {arguments.name, host.admin_socket_path, program.command, program.profile_options,
       program.launch_options.clone_hosts, arguments.is_detached, arguments.replaces_parent,
       DescribeMapProgram(program)},
      std::bind_front(ExecuteWithShim, program.launch_options));
}

absl::Status RemoveParent(const RemoveArguments& arguments) {
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  return client.RemoveParent(arguments.name, arguments.owner_uid);
}

absl::Status ListParents(bool is_json) {
  FF_ASSIGN_OR_RETURN(const AdminClient client, ConnectToPool());
  FF_ASSIGN_OR_RETURN(const std::vector<proto::ParentStatus> parents, client.ListParents());
  auto rows = nlohmann::ordered_json::array();
  for (const proto::ParentStatus& parent : parents) {
    rows.push_back({{"name", parent.record().name()},
                    {"uid", parent.record().owner_uid()},
                    {"host", parent.record().host().name()},
                    {"image_bytes", parent.image_bytes()},
                    {"warm_host_count", parent.warm_host_count()},
                    {"is_detached", !parent.record().image_id().empty()},
                    {"replica_count", parent.replica_count()},
                    {"command", parent.command()}});
  }
  PrintListing(rows, is_json);
  return absl::OkStatus();
}

}  // namespace

void AddParentCommands(CLI::App& app) {
  const auto arguments = std::make_shared<ServeArguments>();
  CLI::App& serve = *app.add_subcommand(
      "serve",
      "Load an aligner's index once, and hold the process for `flockfork map --parent NAME`");
  serve.add_option("NAME", arguments->name, "The name of the resident parent")->required();
  CLI::Option* const detach = serve.add_flag(
      "--detach", arguments->is_detached, "Store the parent on the disks of two hosts, and exit");
  serve
      .add_flag("--replace", arguments->replaces_parent, "Replace the detached parent of this name")
      ->needs(detach);
  AddMapProgramOptions(serve, arguments->program);
  SetHandler(serve, [arguments] { return RunServeCommand(*arguments); });

  const auto is_json = std::make_shared<bool>();
  CLI::App& parents = *app.add_subcommand("parents", "List your resident parents");
  parents.add_flag("--json", *is_json, "Print JSON");
  SetHandler(parents, [is_json] { return ListParents(*is_json); });

  CLI::App& remove = *app.add_subcommand(
      "remove-parent", "Free a detached parent's name, and its image after its last job");
  const auto removal = std::make_shared<RemoveArguments>();
  remove.add_option("NAME", removal->name)->required();
  remove.add_option("--uid", removal->owner_uid, "For root: the owner of the parent");
  SetHandler(remove, [removal] { return RemoveParent(*removal); });
}

}  // namespace flockfork
