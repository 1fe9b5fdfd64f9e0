// The commands that set up a pool on separate machines.
#include <absl/strings/str_split.h>

#include <map>

#include "certificates/certificates.h"
#include "certificates/host_config.h"
#include "cli/command.h"
#include "etcd_member/etcd_member.h"

namespace flockfork {
namespace {

struct CertificatesOptions {
  std::string output_directory;
  std::vector<std::string> hosts;
  HostConfigTemplate config_template;
};

absl::Status WriteHostFiles(const CertificatesOptions& options) {
  const std::filesystem::path directory = options.output_directory;
  std::map<std::string, std::string> addresses;
  for (const std::string& host : options.hosts) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(host, absl::MaxSplits('=', 1));
    if (addresses.insert(parts).first->second != parts.second) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the host name \"%s\" has two addresses", parts.first));
    }
  }
  FF_ASSIGN_OR_RETURN(const auto authority, CertificateAuthority::Open(directory));
  for (const auto& [name, address] : addresses) {
    FF_RETURN_IF_ERROR(authority.IssueCertificate(name, address, directory / name));
    if (options.config_template.store_addresses.empty()) continue;
    FF_RETURN_IF_ERROR(WriteHostConfig(options.config_template, name, address, directory / name));
  }
  return absl::OkStatus();
}

void AddCertificatesCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "certificates", "Create the pool's authority, and one directory of files for each host");
  const auto options = std::make_shared<CertificatesOptions>();
  command
      .add_option("--output-directory", options->output_directory,
                  "An authority that is already there is reused, which adds hosts to its pool")
      ->required();
  CLI::Option* store_option =
      command
          .add_option("--store", options->config_template.store_addresses,
                      "The etcd members' addresses; also writes each host's flockforkd.toml")
          ->type_name("ADDRESS,...")
          ->delimiter(',')
          ->allow_extra_args(false);
  command.add_option("--set", options->config_template.settings, "A setting; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false)
      ->needs(store_option);
  command.add_option("HOST", options->hosts, "Each host's name and IPv4 address")
      ->type_name("NAME=ADDRESS");
  SetHandler(command, [options] { return WriteHostFiles(*options); });
}

void SetConfigHandler(CLI::App& command, absl::Status (*handler)(const DaemonConfig&)) {
  const auto config_path = std::make_shared<std::string>(kDefaultConfigPath);
  command.add_option("--config", *config_path, "This host's settings")->capture_default_str();
  SetHandler(command, [=] {
    FF_ASSIGN_OR_RETURN(const DaemonConfig config, LoadDaemonConfig(*config_path));
    return handler(config);
  });
}

void AddStoreCommands(CLI::App& app) {
  CLI::App& store = *app.add_subcommand("store", "Manage this host's member of the etcd cluster");
  store.require_subcommand(1);
  SetConfigHandler(*store.add_subcommand("init", "Prepare a member of a new or restored cluster"),
                   InitializeEtcdMember);
  SetConfigHandler(*store.add_subcommand("confirm", "State that the member's data is no backup"),
                   ConfirmEtcdMember);
  SetConfigHandler(*store.add_subcommand("run", "Run the member, replacing it if it has no data"),
                   ExecuteEtcdMember);
}

}  // namespace

void AddDeploymentCommands(CLI::App& app) {
  AddCertificatesCommand(app);
  AddStoreCommands(app);
}

}  // namespace flockfork
