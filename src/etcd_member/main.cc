#include <CLI/CLI.hpp>
#include <cstring>
#include <iostream>

#include "base/deadlock_detection.h"
#include "base/standard_descriptors.h"
#include "etcd_member/etcd_member.h"
#include "etcd_member/etcd_version.h"

namespace flockfork {
namespace {

using StoreCommand = absl::Status (*)(const DaemonConfig&);

// etcd and etcdctl would reach the members through https_proxy, and etcdctl refuses an option that
// also has a variable.
void PrepareEnvironment() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry)
    names.emplace_back(*entry, strcspn(*entry, "="));
  for (const std::string& name : names) {
    if (name.starts_with("ETCDCTL_")) unsetenv(name.c_str());
  }
  for (const char* name : {"NO_PROXY", "no_proxy"}) setenv(name, "*", /*overwrite=*/1);
}

absl::Status RunStoreCommand(StoreCommand command, const std::string& config_path) {
  try {
    FF_ASSIGN_OR_RETURN(const DaemonConfig config, LoadDaemonConfig(config_path));
    PrepareEnvironment();
    FF_RETURN_IF_ERROR(CheckEtcdVersion());
    return command(config);
  } catch (const std::exception& error) {  // From std::filesystem and the JSON library.
    return absl::UnknownError(error.what());
  }
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  flockfork::ReserveStandardDescriptors();
  flockfork::DisableDeadlockDetection();
  CLI::App app("Supervises this host's member of the pool's etcd cluster", "flockfork-store");
  std::string config_path = flockfork::kDefaultConfigPath;
  app.add_option("--config", config_path, "This host's settings")->capture_default_str();
  app.set_version_flag("--version", FLOCKFORK_VERSION);
  app.require_subcommand(1)->fallthrough();
  flockfork::StoreCommand selected_command = flockfork::ExecuteEtcdMember;
  const auto add_command = [&](const char* name, const char* description,
                               flockfork::StoreCommand command) {
    app.add_subcommand(name, description)->callback([&selected_command, command] {
      selected_command = command;
    });
  };
  add_command("init", "Prepare a member of a new or restored cluster",
              flockfork::InitializeEtcdMember);
  add_command("confirm", "State that the member's data is no backup", flockfork::ConfirmEtcdMember);
  add_command("run", "Run the member, replacing it if it has no data",
              flockfork::ExecuteEtcdMember);
  CLI11_PARSE(app, argument_count, arguments);

  const absl::Status status = flockfork::RunStoreCommand(selected_command, config_path);
  if (!status.ok()) std::cerr << "flockfork-store: " << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
