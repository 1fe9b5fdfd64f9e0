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
};

absl::Status RunServeCommand(const ServeArguments& arguments) {
  const MapProgram& program = arguments.program;
  FF_ASSIGN_OR_RETURN(const HostLocation host, LocateHost(program.launch_options.host_name));
  FF_RETURN_IF_ERROR(EnterHostFiles(host));
  return ServeResidentParent(
      {arguments.name, host.admin_socket_path, program.command, program.profile_options},
      std::bind_front(ExecuteWithShim, program.launch_options));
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
  AddMapProgramOptions(serve, arguments->program);
  SetHandler(serve, [arguments] { return RunServeCommand(*arguments); });

  const auto is_json = std::make_shared<bool>();
  CLI::App& parents = *app.add_subcommand("parents", "List your resident parents");
  parents.add_flag("--json", *is_json, "Print JSON");
  SetHandler(parents, [is_json] { return ListParents(*is_json); });
}

}  // namespace flockfork
