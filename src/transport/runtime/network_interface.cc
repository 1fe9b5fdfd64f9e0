#include "transport/runtime/network_interface.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cstring>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "transport/peer_group.h"

namespace flockfork {

absl::StatusOr<NetworkInterface> FindNetworkInterface(uint32_t ipv4_address) {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return MakeErrnoError("listing the network interfaces failed");
  const absl::Cleanup free_interfaces = [&] { freeifaddrs(interfaces); };
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET ||
        ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr) !=
            ipv4_address) {
      continue;
    }
    ifreq request{};
    std::strncpy(request.ifr_name, entry->ifa_name, sizeof request.ifr_name - 1);
    const UniqueFd fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (ioctl(fd.Get(), SIOCGIFMTU, &request) != 0) {
      return MakeErrnoError("reading the MTU of interface %s failed", entry->ifa_name);
    }
    // An address can have a label such as "eth0:1".
    const std::string label = entry->ifa_name;
    return NetworkInterface{.name = label.substr(0, label.find(':')),
                            .mtu = static_cast<uint32_t>(request.ifr_mtu),
                            .is_loopback = (entry->ifa_flags & IFF_LOOPBACK) != 0};
  }
  return absl::NotFoundError(absl::StrFormat(
      "no network interface has the address of %s; correct the address or set transport.mtu",
      FormatEndpoint({ipv4_address, 0})));
}

void ParseInterfaceTotals(const std::string& table, const std::string& interface_name,
                          InterfaceCounters& counters) {
  constexpr size_t kReceivedBytesColumn = 1;
  constexpr size_t kSentBytesColumn = 9;
  for (const absl::string_view row : absl::StrSplit(table, '\n')) {
    const std::vector<absl::string_view> fields =
        absl::StrSplit(row, absl::ByAnyChar(": "), absl::SkipEmpty());
    InterfaceCounters parsed = counters;
    if (fields.size() > kSentBytesColumn && fields[0] == interface_name &&
        absl::SimpleAtoi(fields[kReceivedBytesColumn], &parsed.received_bytes) &&
        absl::SimpleAtoi(fields[kSentBytesColumn], &parsed.sent_bytes)) {
      counters = parsed;
      return;
    }
  }
}

}  // namespace flockfork
