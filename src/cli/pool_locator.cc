#include "cli/pool_locator.h"

#include "config/daemon_config.h"

namespace flockfork {

absl::StatusOr<HostLocation> LocateHost(const std::string& host_name) {
  const std::filesystem::path directory = kDefaultRuntimeDirectory;
  return HostLocation{host_name, directory / kGuestSocketName, directory / kAdminSocketName};
}

absl::StatusOr<std::vector<HostLocation>> LocateLiveHosts() {
  FF_ASSIGN_OR_RETURN(HostLocation host, LocateHost(""));
  return std::vector{host};
}

absl::Status EnterHost(const HostLocation& /*host*/) { return absl::OkStatus(); }

}  // namespace flockfork
