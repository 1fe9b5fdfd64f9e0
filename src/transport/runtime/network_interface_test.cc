#include "transport/runtime/network_interface.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(NetworkInterfaceTest, ParsesOnlyTheValidRowOfTheInterface) {
  const std::string table =
      "Inter-|   Receive |  Transmit\n"
      " veth0: 1 2 0 0 0 0 0 0 3 4 0 0 0 0 0 0\n"
      "  eth0:5000000000 6 0 0 0 0 0 0   7000000000 8 0 0 0 0 0 0\n"
      "  eth1: 9\n";
  InterfaceCounters counters;
  for (const char* name : {"eth0", "eth1", "eth2"}) {
    ParseInterfaceTotals(table, name, counters);
    EXPECT_EQ(counters.received_bytes, 5'000'000'000U) << name;
    EXPECT_EQ(counters.sent_bytes, 7'000'000'000U) << name;
  }
}

}  // namespace
}  // namespace flockfork
