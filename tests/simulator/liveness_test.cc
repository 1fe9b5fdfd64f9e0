// No member can delay the healthy ones, or cause traffic, beyond the bounds of liveness.h.
#include "liveness.h"

#include <gtest/gtest.h>

#include <tuple>

namespace flockfork::simulator {
namespace {

void ExpectLiveness(const Scenario& scenario) {
  for (const BoundedFigure& figure : MeasureLiveness(scenario)) {
    EXPECT_LE(figure.value, figure.bound) << figure.name << ": " << DescribeScenario(scenario);
  }
}

class RandomScheduleTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomScheduleTest, testing::Range(1, 25),
                         testing::PrintToStringParamName());

// A slow helper, a unicast stream after recovery, a slightly slow relay, and a lossy relay.
INSTANTIATE_TEST_SUITE_P(RareCases, RandomScheduleTest, testing::Values(3421, 4738, 11622, 38103),
                         testing::PrintToStringParamName());

TEST_P(RandomScheduleTest, MeetsTheLivenessBounds) {
  ExpectLiveness(DrawLivenessScenario(GetParam()));
}

// The parameters are whether multicast works, and the new rate in Mbit/s.
class LinkDropTest : public testing::TestWithParam<std::tuple<bool, double>> {};

INSTANTIATE_TEST_SUITE_P(FanOutAndRate, LinkDropTest,
                         testing::Combine(testing::Bool(), testing::Values(3, 5)));

// At these rates a queue of 256 KiB delivers a frame too rarely for a rate measurement, and too
// often for the member to be silent.
TEST_P(LinkDropTest, CostsTheHealthyClonesAtMostTwoSeconds) {
  const auto [has_multicast, link_mbit] = GetParam();
  Scenario scenario{.clone_count = 4, .image_mib = 96};
  scenario.simulation.has_multicast = has_multicast;
  scenario.simulation.link.min_queue_bytes = 256 << 10;
  scenario.link_changes = {{300ms, 1, LinkChange::Kind::kRate, link_mbit}};
  ExpectLiveness(scenario);
}

}  // namespace
}  // namespace flockfork::simulator
