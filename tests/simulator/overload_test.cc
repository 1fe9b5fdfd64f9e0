// Page distribution on links that TCP, faults or a catch-up saturate.
#include <gtest/gtest.h>

#include "scenario.h"

namespace flockfork::simulator {
namespace {

class CrossTrafficTest : public testing::TestWithParam<bool> {
 protected:
  CrossTrafficTest() {
    scenario_.simulation.has_multicast = GetParam();
    scenario_.simulation.link.delay = 1500us;
  }

  Scenario scenario_{.clone_count = 4, .image_mib = 128, .tcp_start_time = 200ms};
};

INSTANTIATE_TEST_SUITE_P(FanOut, CrossTrafficTest, testing::Bool());

TEST_P(CrossTrafficTest, StreamAndOutgoingTcpEachKeepAThirdOfTheLink) {
  scenario_.outgoing_tcp_count = 64;
  const Figures figures = RunScenario(scenario_);
  EXPECT_LE(figures.finish_time, 3 * figures.wire_time);
  EXPECT_GE(figures.tcp_copies, figures.finish_time / figures.wire_time / 3);
}

TEST_P(CrossTrafficTest, ForkOnASaturatedLinkGetsAThirdOfIt) {
  scenario_.outgoing_tcp_count = 16;
  scenario_.first_fork_time = 700ms;
  const Figures figures = RunScenario(scenario_);
  EXPECT_LE(figures.finish_time, 3 * figures.wire_time);
}

TEST_P(CrossTrafficTest, IncomingTcpDoesNotCloseTheFlightWindow) {
  scenario_.incoming_tcp_count = 16;
  scenario_.simulation.link.queue_limit = 200ms;
  const Figures figures = RunScenario(scenario_);
  EXPECT_LE(figures.finish_time, 3 * figures.wire_time);
}

TEST(OverloadTest, LaterFaultsDoNotOvertakeAnEarlierOne) {
  // 12,500 faults per second, on a link for 3,000 pages per second.
  constexpr PageIndex kFaultCount = 8000;
  SimulationConfig config{.host_count = 2};
  config.link = {.bytes_per_second = 12.5e6, .queue_limit = 200ms};
  config.options.is_prefetch_enabled = false;
  Simulation simulation(config);
  const Fork fork = simulation.CreateFork(kFaultCount, {0}, {1});
  simulation.OpenSession(0, fork, {.has_snapshot = true});
  Participant& clone = simulation.OpenSession(1, fork);
  for (PageIndex page = 0; page < kFaultCount; ++page) {
    simulation.ScheduleAt(page * 80us, [&clone, page] {
      clone.RunEvent([page](Peer& peer) { peer.RequestPage(page); });
    });
  }
  ASSERT_TRUE(simulation.RunUntil([&] { return clone.GetPages().GetSize() >= 2000; }, 60s));
  EXPECT_EQ(clone.GetPages().ListPages({0, 1000}, 1000).size(), 1000U);
}

TEST(OverloadTest, FaultRepliesAloneLowerTheRateOnASaturatedLink) {
  Scenario scenario{.clone_count = 16, .image_mib = 8, .timeout = 17s};
  scenario.simulation.link.bytes_per_second = 1e6;
  scenario.simulation.options.mtu = 1500;
  scenario.simulation.options.is_prefetch_enabled = false;
  const Figures figures = RunScenario(scenario);
  EXPECT_TRUE(figures.is_finished);
  EXPECT_LE(figures.server_sent_copies, 2);
}

TEST(OverloadTest, RepairsAfterTheStartDoNotCollapseTheRateOfManyRelays) {
  Scenario scenario{
      .clone_count = 64, .image_mib = 6, .workload = Workload::kSequential, .timeout = 12s};
  scenario.simulation.has_multicast = false;
  scenario.simulation.link = {.bytes_per_second = 45e6 / 8,
                              .min_queue_bytes = 256 << 10,
                              .is_queue_charged_to_sender = true};
  const Figures figures = RunScenario(scenario);
  EXPECT_TRUE(figures.is_finished);
  EXPECT_LE(figures.total_sent_copies, 2 * 64);
}

TEST(OverloadTest, CatchUpDoesNotOverflowTheLinkOfAHostThatHasRejoined) {
  Scenario scenario{.clone_count = 6, .image_mib = 192, .workload = Workload::kSequential};
  scenario.simulation.link = {.bytes_per_second = 25e6, .queue_limit = 200ms, .delay = 1500us};
  scenario.link_changes = {{1200ms, 5, LinkChange::Kind::kRate, 10},
                           {2500ms, 5, LinkChange::Kind::kReset}};
  const Figures figures = RunScenario(scenario);
  EXPECT_TRUE(figures.is_finished);
  EXPECT_EQ(figures.server_counters.slow_receivers, 1U);
}

TEST(OverloadTest, RateLimitOnMulticastSelectsTheRelay) {
  for (const double link_fraction : {0.01, 0.1}) {
    Scenario scenario{.clone_count = 8, .image_mib = 128, .timeout = 8s};
    scenario.simulation.link.bytes_per_second = 125e6;
    scenario.simulation.multicast_bytes_per_second = link_fraction * 125e6;
    const Figures figures = RunScenario(scenario);
    EXPECT_TRUE(figures.is_finished) << "link_fraction=" << link_fraction;
    EXPECT_LE(figures.server_sent_copies, 2) << "link_fraction=" << link_fraction;
  }
}

// The parameters are whether multicast works, and the MTU of the path to each host.
class MtuBlackHoleTest : public testing::TestWithParam<std::tuple<bool, size_t>> {};

INSTANTIATE_TEST_SUITE_P(FanOutAndMtu, MtuBlackHoleTest,
                         testing::Combine(testing::Bool(), testing::Values(1400, 1500, 6000)));

TEST_P(MtuBlackHoleTest, ClonesFinishWithSmallerDatagrams) {
  Scenario scenario{.clone_count = 6, .image_mib = 32, .has_standby = true, .timeout = 15s};
  scenario.simulation.options.mtu = 9000;
  std::tie(scenario.simulation.has_multicast, scenario.simulation.link.path_mtu) = GetParam();
  const Figures figures = RunScenario(scenario);
  EXPECT_TRUE(figures.is_finished);
  EXPECT_LE(figures.server_sent_copies, 4);
}

class SuccessiveDipTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(FanOut, SuccessiveDipTest, testing::Bool());

// Each host is removed once, so every helper lacks a part of the image too.
TEST_P(SuccessiveDipTest, NeitherAddsUpTheHostsDelaysNorLeavesTheCatchUpToTheServer) {
  constexpr Duration kDipDuration = 400ms;
  Scenario scenario{.clone_count = 16, .image_mib = 256};
  scenario.simulation.has_multicast = GetParam();
  scenario.simulation.options.mtu = 60000;
  scenario.simulation.link = {.min_queue_bytes = 8 << 20, .delay = 1500us};
  for (size_t host = 0; host < scenario.clone_count; ++host) {
    const Duration start_time = 200ms + host * 130ms;
    scenario.link_changes.push_back({start_time, host, LinkChange::Kind::kRate, 100});
    scenario.link_changes.push_back({start_time + kDipDuration, host, LinkChange::Kind::kReset});
  }
  const Figures figures = RunScenario(scenario);
  EXPECT_LE(figures.disturbed_finish_time, figures.wire_time + 5 * ToSeconds(kDipDuration));
  EXPECT_LE(figures.server_copies, 1.25);
}

}  // namespace
}  // namespace flockfork::simulator
