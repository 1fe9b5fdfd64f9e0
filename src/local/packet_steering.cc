#include "local/packet_steering.h"

#include <sched.h>
#include <sys/mount.h>

#include "base/text_file.h"
#include "local/for_each_node.h"

namespace flockfork {
namespace {

std::vector<int> ListUsableCpus() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof mask, &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

// The kernel's format: 32-bit hexadecimal words separated by commas, the highest first.
std::string FormatCpuMask(int cpu) {
  std::string mask = absl::StrCat(absl::Hex(uint32_t{1} << (cpu % 32)));
  for (int word_index = 0; word_index < cpu / 32; ++word_index) mask += ",00000000";
  return mask;
}

// A sysfs shows the interfaces of the namespace that created it. This one is attached nowhere.
absl::Status SetReceiveCpu(int cpu) {
  const UniqueFd context(fsopen("sysfs", FSOPEN_CLOEXEC));
  fsconfig(context.Get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  const UniqueFd sysfs(fsmount(context.Get(), FSMOUNT_CLOEXEC, 0));
  if (!sysfs.IsValid()) return MakeErrnoError("cannot mount sysfs");
  return WriteTextFile(
      absl::StrCat("/proc/self/fd/", sysfs.Get(), "/class/net/eth0/queues/rx-0/rps_cpus"),
      FormatCpuMask(cpu));
}

}  // namespace

absl::Status SteerReceivedPackets(const PoolNetwork& network, const std::vector<Node>& hosts,
                                  int cpu_count) {
  const std::vector<int> cpus = ListUsableCpus();
  const size_t stride = std::max<size_t>(cpus.size() / cpu_count, 1);
  const size_t first_index = getpid();  // Pools that run side by side tend to get different CPUs.
  const absl::Status status = ForEachNode(hosts, [&](const Node& host) {
    const int cpu = cpus[(first_index + host.index % cpu_count * stride) % cpus.size()];
    return network.node_namespaces[host.index].RunInside([cpu] { return SetReceiveCpu(cpu); });
  });
  return AddContext(status, "cannot steer packets (--receive-cpus 0 does without)");
}

}  // namespace flockfork
