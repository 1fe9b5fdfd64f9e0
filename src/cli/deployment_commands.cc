// The commands that set up a pool on separate machines.
#include <absl/strings/str_split.h>

#include <map>

#include "base/subprocess.h"
#include "certificates/certificates.h"
#include "certificates/host_config.h"
#include "cli/command.h"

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

void AddStoreCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("store", "Run flockfork-store, which manages this host's etcd member");
  command.set_help_flag();
  command.prefix_command();
  SetHandler(command, [&command]() -> absl::Status {
    FF_ASSIGN_OR_RETURN(const std::string program, FindProgram("flockfork-store"));
    std::vector<std::string> arguments = command.remaining();
    arguments.insert(arguments.begin(), program);
    return ExecuteProgram(arguments);
  });
}

}  // namespace

void AddDeploymentCommands(CLI::App& app) {
  AddCertificatesCommand(app);
  AddStoreCommand(app);
}

}  // namespace flockfork
