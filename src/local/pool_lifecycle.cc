#include "local/pool_lifecycle.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "base/descriptor_limit.h"
#include "base/machine.h"
#include "base/subprocess.h"
#include "certificates/certificates.h"
#include "certificates/host_config.h"
#include "config/daemon_config.h"
#include "local/daemon_startup.h"
#include "local/directory_lock.h"
#include "local/for_each_node.h"
#include "local/host_directories.h"
#include "local/packet_steering.h"

namespace flockfork {
namespace {

constexpr Duration kStartTimeout = 120s;

// Ends the pool of `layout`, whether or not its supervisor still runs.
absl::Status RemovePool(const PoolLayout& layout) {
  const absl::Status status = RunningPool(layout).ShutDown();
  if (!status.ok() && !absl::IsUnavailable(status)) return status;
  layout.RemoveFiles();
  if (const auto alias = GetPoolAlias(layout.GetDirectory()); !alias.empty()) {
    std::filesystem::remove(alias);
  }
  return absl::OkStatus();
}

void CreatePoolAlias(const std::filesystem::path& directory) {
  const std::filesystem::path alias = GetPoolAlias(directory);
  if (alias.empty() || std::filesystem::is_symlink(alias)) return;
  std::filesystem::create_directory_symlink(std::filesystem::canonical(directory), alias);
}

// Checks that starting `layout` will overwrite nothing but the files of a pool that has ended.
absl::Status PrepareDirectory(const PoolLayout& layout) {
  const absl::StatusOr<PoolLayout> old_layout = PoolLayout::Load(layout.GetDirectory());
  if (old_layout.ok()) {
    if (RunningPool(*old_layout).OpenSwitchNamespace().ok()) {
      return absl::AlreadyExistsError(absl::StrFormat(
          "a pool already runs in %s; stop it with `flockfork local down`, or set %s to another "
          "directory",
          layout.GetDirectory().string(), kPoolVariable));
    }
    old_layout->RemoveFiles();
  } else if (!absl::IsNotFound(old_layout.status())) {
    return old_layout.status();
  }
  for (const Node& node : layout.GetNodes()) {
    if (std::filesystem::exists(node.directory)) {
      return absl::AlreadyExistsError(
          absl::StrFormat("%s exists and belongs to no pool; set %s to an empty directory",
                          node.directory.string(), kPoolVariable));
    }
  }
  return absl::OkStatus();
}

HostConfigTemplate MakeConfigTemplate(const PoolLayout& layout, const LocalPoolOptions& options) {
  // The hosts share one machine's memory, so together their caches take at most a third of it.
  const uint64_t cache_mib = (GetPhysicalMemoryBytes() >> 20) / 3 / options.host_count;
  HostConfigTemplate config{.settings = {"data_directory=data", "runtime_directory=.",
                                         absl::StrCat("cache.limit_mib=", cache_mib)}};
  if (!options.has_multicast) config.settings.emplace_back("transport.fan_out=relay");
  if (options.disk_mib != 0) {
    config.settings.push_back(absl::StrCat("min_free_disk_mib=", options.disk_mib / 8));
  }
  config.settings.insert(config.settings.end(), options.settings.begin(), options.settings.end());
  for (const Node& store : layout.GetStores()) config.store_addresses.push_back(store.address);
  return config;
}

absl::Status WriteNodeFiles(const PoolLayout& layout, const LocalPoolOptions& options) {
  FF_ASSIGN_OR_RETURN(const auto authority,
                      CertificateAuthority::Open(layout.GetStores()[0].directory));
  const HostConfigTemplate config_template = MakeConfigTemplate(layout, options);
  return ForEachNode(layout.GetNodes(), [&](const Node& node) {
    HostConfigTemplate node_template = config_template;
    if (node.is_store) node_template.settings.emplace_back("runtime_directory=.");
    FF_RETURN_IF_ERROR(WriteHostConfig(node_template, node.name, node.address, node.directory));
    FF_RETURN_IF_ERROR(authority.IssueCertificate(node.name, node.address, node.directory));
    std::filesystem::create_directory(node.GetDataDirectory());
    ResetHostDirectories(layout, node);
    if (!node.is_store) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const std::string program, FindProgram("flockfork-store"));
    return RunProgram({program, "init", "--config", node.directory / kConfigFileName}).status();
  });
}

absl::Status StartNetwork(const PoolLayout& layout, const LocalPoolOptions& options) {
  RaiseDescriptorLimit();  // The supervisor holds one descriptor per node.

  FF_ASSIGN_OR_RETURN(const PoolNetwork network, CreateNetwork(layout.GetNodes(), options.mtu));
  if (!options.has_multicast) {
    FF_RETURN_IF_ERROR(DisableMulticast(network));
  } else if (options.receive_cpu_count > 0 && options.host_count > options.receive_cpu_count) {
    FF_RETURN_IF_ERROR(SteerReceivedPackets(network, layout.GetHosts(), options.receive_cpu_count));
  }
  const NodeState host_state{.link_mbit = options.link_mbit, .loss_percent = options.loss_percent};
  FF_RETURN_IF_ERROR(ForEachNode(layout.GetNodes(), [&](const Node& node) {
    const NodeState state = node.is_store ? NodeState{} : host_state;
    FF_RETURN_IF_ERROR(UpdateLink(
        {node, network.node_namespaces[node.index], network.switch_namespace}, {}, state));
    return WriteNodeState(node, state);
  }));
  return StartSupervisor(layout, network, options.disk_mib << 20);
}

}  // namespace

absl::Status StartLocalPool(const std::filesystem::path& directory,
                            const LocalPoolOptions& options) {
  if (geteuid() != 0) {
    return absl::PermissionDeniedError(
        "a local pool creates network namespaces, which needs root; use `sudo -E`");
  }
  umask(022);  // Every user's commands read the layout and connect to the daemons.
  std::filesystem::create_directories(directory);
  FF_ASSIGN_OR_RETURN(const UniqueFd lock, LockDirectory(directory));
  CreatePoolAlias(directory);
  FF_ASSIGN_OR_RETURN(auto host_directories,
                      CreateMountPoints(options.host_directories, directory));
  const PoolLayout layout(directory, options.host_count, std::move(host_directories));
  FF_RETURN_IF_ERROR(PrepareDirectory(layout));

  absl::Cleanup remove_pool = [&] {
    // This process shares the mount namespace of the supervisor.
    for (const Node& host : layout.GetHosts()) umount2(host.GetDataDirectory().c_str(), MNT_DETACH);
    RemovePool(layout).IgnoreError();
  };
  FF_RETURN_IF_ERROR(layout.Save());
  FF_RETURN_IF_ERROR(WriteNodeFiles(layout, options));
  FF_RETURN_IF_ERROR(StartNetwork(layout, options));
  if (!options.is_network_only) {
    const RunningPool pool(layout);
    FF_RETURN_IF_ERROR(StartDaemons(pool, layout.GetStores(), kStartTimeout));
    FF_RETURN_IF_ERROR(StartDaemons(pool, layout.GetHosts(), kStartTimeout));
  }
  std::move(remove_pool).Cancel();
  return absl::OkStatus();
}

absl::Status StopLocalPool(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory)) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const UniqueFd lock, LockDirectory(directory));
  const absl::StatusOr<PoolLayout> layout = PoolLayout::Load(directory);
  if (absl::IsNotFound(layout.status())) return absl::OkStatus();
  FF_RETURN_IF_ERROR(layout.status());
  CreatePoolAlias(directory);  // A reboot empties /run.
  return RemovePool(*layout);
}

}  // namespace flockfork
