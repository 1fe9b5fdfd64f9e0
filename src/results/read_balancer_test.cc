#include "results/read_balancer.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

using ::testing::ElementsAre;

TEST(ReadBalancerTest, PrefersTheHostWithFewerReadsInProgress) {
  ReadBalancer balancer;
  std::vector<std::string> host_names = {"slow", "fast"};
  const auto slow_read = balancer.StartRead(host_names);
  EXPECT_THAT(host_names, ElementsAre("slow", "fast"));
  for (int read_index = 0; read_index < 3; ++read_index) {
    host_names = {"slow", "fast"};
    const auto fast_read = balancer.StartRead(host_names);
    EXPECT_THAT(host_names, ElementsAre("fast", "slow"));
  }
}

}  // namespace
}  // namespace flockfork
