#include <iostream>

#include "cli/command.h"
#include "doctor/diagnosis.h"
#include "local/pool_layout.h"

namespace flockfork {
namespace {

// A machine with a configuration file is a host of a deployed pool; any other runs local pools.
std::vector<Diagnosis> DiagnoseRole(std::string config_path) {
  if (config_path.empty() && GetPoolDirectory().empty() &&
      std::filesystem::exists(kDefaultConfigPath)) {
    config_path = kDefaultConfigPath;
  }
  if (config_path.empty()) return DiagnoseLocalPoolSupport();
  const absl::StatusOr<DaemonConfig> config = LoadDaemonConfig(config_path);
  if (config.ok()) return DiagnoseDeployment(*config);
  return {{"configuration", config.status(), "Correct the file; docs/operations.md describes it."}};
}

// Returns the number of required checks that failed.
int PrintDiagnoses(const std::vector<Diagnosis>& diagnoses) {
  int failure_count = 0;
  for (const auto& [subject, status, remedy, is_required] : diagnoses) {
    if (status.ok()) {
      std::cout << "ok       " << subject << '\n';
      continue;
    }
    std::cout << (is_required ? "FAILED   " : "warning  ") << subject << ": " << status.message()
              << "\n         " << remedy << '\n';
    if (is_required) ++failure_count;
  }
  return failure_count;
}

}  // namespace

void AddDoctorCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("doctor", "Check the kernel, privileges and network");
  const auto config_path = std::make_shared<std::string>();
  command.add_option("--config", *config_path,
                     absl::StrCat("The daemon's settings (default: ", kDefaultConfigPath, ")"));
  SetHandler(command, [config_path] {
    int failure_count = PrintDiagnoses(DiagnoseMachine());
    failure_count += PrintDiagnoses(DiagnoseRole(*config_path));
    if (failure_count == 0) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrCat("failed checks: ", failure_count));
  });
}

}  // namespace flockfork
