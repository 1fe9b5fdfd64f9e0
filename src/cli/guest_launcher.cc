#include "cli/guest_launcher.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <unistd.h>

#include <regex>

#include "base/installation.h"
#include "base/socket_io.h"
#include "base/subprocess.h"
#include "base/text_file.h"
#include "cli/environment.h"
#include "cli/pool_locator.h"
#include "client/admin_client.h"
#include "config/daemon_config.h"
#include "process/platform.h"
#include "protocol/guest_protocol.h"
#include "protocol/map/inherited_path.h"
#include "system/init_process.h"

namespace flockfork {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): the process has one thread.
void SetVariable(const std::string& name, const std::string& value) {
  setenv(name.c_str(), value.c_str(), /*replace=*/1);
}

void AppendToVariable(const std::string& name, const std::string& item) {
  const std::string items = GetVariable(name.c_str());
  SetVariable(name, items.empty() ? item : absl::StrCat(items, ":", item));
}

// Returns the path to bind. A bind mount of the socket itself would not outlive its daemon.
std::filesystem::path ExportSocketToApptainer(const std::filesystem::path& socket_path) {
  std::filesystem::path directory = socket_path.parent_path() / kContainerDirectoryName;
  const std::filesystem::path link_path = directory / kGuestSocketName;
  sockaddr_un address{};
  if (access(link_path.c_str(), F_OK) != 0 || MakeUnixAddress(link_path.c_str(), address) != 0) {
    return socket_path;
  }
  SetVariable(absl::StrCat("APPTAINERENV_", guest_protocol::kSocketPathVariable), link_path);
  return directory;
}

// Makes Apptainer, if the command starts it, pass the libraries, the socket and the variables on.
void ExportToApptainer(const std::filesystem::path& socket_path) {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (absl::StartsWith(*entry, "FLOCKFORK_") || absl::StartsWith(*entry, "SLURM_JOB_NODELIST")) {
      names.emplace_back(*entry, strcspn(*entry, "="));
    }
  }
  for (const std::string& name : names)
    SetVariable("APPTAINERENV_" + name, GetVariable(name.c_str()));
  if (const std::string libraries = GetVariable("LD_PRELOAD"); !libraries.empty()) {
    AppendToVariable("APPTAINERENV_LD_PRELOAD", libraries);
  }
  std::string binds = GetVariable("APPTAINER_BIND", GetVariable("SINGULARITY_BIND"));
  // The library directory itself can be /usr/lib, which must not replace the image's.
  const std::filesystem::path directory = GetLibraryDirectory();
  for (const std::string path :
       {ExportSocketToApptainer(socket_path), directory / "libflockfork.so.0",
        directory / "libflockfork_huge_pages.so", directory / "libflockfork_map.so",
        directory / "flockfork"}) {
    if (path.find_first_of(",:") != std::string::npos || access(path.c_str(), F_OK) != 0) continue;
    absl::StrAppend(&binds, binds.empty() ? "" : ",", path, ":", path, ":ro");
  }
  SetVariable("APPTAINER_BIND", binds);
}
// NOLINTEND(concurrency-mt-unsafe)

// In the modes `always` and `never`, advice changes nothing.
bool DoHugePagesNeedAdvice() {
  const auto mode = ReadTextFile("/sys/kernel/mm/transparent_hugepage/enabled");
  return mode.ok() && absl::StrContains(*mode, "[madvise]");
}

// A pipe that the caller has leaked, such as make's jobserver, would make every fork fail. Process
// substitution, which a shell passes as /dev/fd/N, keeps working.
void CloseUnnamedDescriptorsOnExec(const std::vector<std::string>& command) {
  std::vector<int> named_fds;
  const std::regex fd_path("/(?:dev|proc/self)/fd/([0-9]{1,9})");
  for (const std::string& argument : command) {
    for (std::sregex_iterator match(argument.begin(), argument.end(), fd_path);
         match != std::sregex_iterator(); ++match) {
      const int fd = std::stoi(match->str(1));
      if (fcntl(fd, F_GETFD) == 0) named_fds.push_back(fd);  // The command's own have FD_CLOEXEC.
    }
  }
  for (const int fd : {kControlSocketFd, kFileLogFd}) {
    if (FindInheritedPath(fd).has_value()) named_fds.push_back(fd);
  }
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int fd : named_fds) fcntl(fd, F_SETFD, 0);
}

absl::Status RestrictCpuFeatures(const HostLocation& host) {
  FF_ASSIGN_OR_RETURN(const auto hosts, AdminClient({host.admin_socket_path}).ListHosts());
  std::vector<proto::Platform> platforms;
  for (const proto::HostStatus& status : hosts) {
    if (!platforms.emplace_back().ParseFromString(status.record().platform())) {
      return absl::DataLossError("cannot parse the platform of " + status.record().host().name());
    }
  }
  for (const auto& [name, value] : GetCommonFeatureEnvironment(platforms)) {
    (name == "GLIBC_TUNABLES" ? AppendToVariable : SetVariable)(name, value);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status PreloadLibrary(const std::filesystem::path& file_name) {
  const std::string path = GetLibraryDirectory() / file_name;
  if (access(path.c_str(), R_OK) != 0) {
    return MakeErrnoError("the installation is incomplete: cannot read %s", path);
  }
  if (path.find_first_of(": ") != std::string::npos) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "LD_PRELOAD cannot hold \"%s\"; install Flockfork in a path without spaces or colons",
        path));
  }
  AppendToVariable("LD_PRELOAD", path);
  return absl::OkStatus();
}

absl::Status ExecuteGuest(const GuestLaunchOptions& options,
                          const std::vector<std::string>& command) {
  FF_ASSIGN_OR_RETURN(const HostLocation host, LocateHost(options.host_name));
  SetVariable(guest_protocol::kSocketPathVariable, host.guest_socket_path);
  SetVariable("FLOCKFORK_LIBRARY_DIRECTORY", GetLibraryDirectory());  // For the Python package.
  if (!options.clone_hosts.empty()) {
    SetVariable(guest_protocol::kCloneHostsVariable, options.clone_hosts);
  }
  if (options.use_huge_pages && DoHugePagesNeedAdvice()) {
    FF_RETURN_IF_ERROR(PreloadLibrary("libflockfork_huge_pages.so"));
  }
  if (options.use_common_cpu_features) FF_RETURN_IF_ERROR(RestrictCpuFeatures(host));
  FF_RETURN_IF_ERROR(EnterHost(host));
  ExportToApptainer(host.guest_socket_path);
  CloseUnnamedDescriptorsOnExec(command);
  FF_RETURN_IF_ERROR(LeaveInitProcess());
  return ExecuteProgram(command);
}

}  // namespace flockfork
