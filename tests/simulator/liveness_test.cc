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

// A slow helper, a unicast stream after recovery, a slightly slow relay, a lossy relay, and a
// delay that passes for a queue.
INSTANTIATE_TEST_SUITE_P(RareCases, RandomScheduleTest,
                         testing::Values(3421, 4738, 11622, 38103, 230465),
                         testing::PrintToStringParamName());

// Small groups on slow links, which journal/page-liveness.md describes.
INSTANTIATE_TEST_SUITE_P(SmallGroups, RandomScheduleTest,
                         testing::Values(21549, 44620, 47408, 53223, 59321, 70462, 76111, 77310,
                                         88890, 92625, 96214, 97656, 320208),
                         testing::PrintToStringParamName());

TEST_P(RandomScheduleTest, MeetsTheLivenessBounds) {
  ExpectLiveness(DrawLivenessScenario(GetParam()));
}

class LargeGroupScheduleTest : public testing::TestWithParam<int> {};

// Multicast, the relay, and the relay on slow links with short queues.
INSTANTIATE_TEST_SUITE_P(Seeds, LargeGroupScheduleTest, testing::Values(8000000, 8000012, 8000052),
                         testing::PrintToStringParamName());

TEST_P(LargeGroupScheduleTest, MeetsTheLivenessBounds) {
  ExpectLiveness(DrawLivenessScenario(GetParam(), /*clone_count=*/64));
}

// The parameters are whether multicast works, the new rate in Mbit/s, and the number of clones.
class LinkDropTest : public testing::TestWithParam<std::tuple<bool, double, size_t>> {};

INSTANTIATE_TEST_SUITE_P(FanOutAndRate, LinkDropTest,
                         testing::Combine(testing::Bool(), testing::Values(3, 5),
                                          testing::Values(2, 4)));

// At these rates a queue of 256 KiB delivers a frame too rarely for a rate measurement, and too
// often for the member to be silent.
TEST_P(LinkDropTest, CostsTheHealthyClonesAtMostTwoSeconds) {
  const auto [has_multicast, link_mbit, clone_count] = GetParam();
  Scenario scenario{.clone_count = clone_count, .image_mib = 96};
  scenario.simulation.has_multicast = has_multicast;
  scenario.simulation.link.min_queue_bytes = 256 << 10;
  scenario.link_changes = {{300ms, 1, LinkChange::Kind::kRate, link_mbit}};
  ExpectLiveness(scenario);
}

}  // namespace
}  // namespace flockfork::simulator
