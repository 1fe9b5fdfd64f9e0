// The targets of page distribution in simulated time, which is exact, on both fan-outs. The
// simulated sinks verify every byte.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "scenario.h"

namespace flockfork::simulator {
namespace {

class DistributionTest : public testing::TestWithParam<bool> {
 protected:
  DistributionTest() {
    scenario_.simulation.has_multicast = GetParam();
    scenario_.simulation.link.bytes_per_second = 25e6;
    scenario_.clone_count = 8;
    scenario_.image_mib = 48;
  }

  Figures RunToCompletion() {
    const Figures figures = RunScenario(scenario_);
    EXPECT_TRUE(figures.is_finished);
    return figures;
  }

  LinkConfig& GetLink() { return scenario_.simulation.link; }

  Scenario scenario_;
};

INSTANTIATE_TEST_SUITE_P(FanOut, DistributionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Multicast" : "Relay"; });

TEST_P(DistributionTest, RandomScanTakesAboutTheWireTimeAndOneCopy) {
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.15 * figures.wire_time);
  EXPECT_LE(figures.server_copies, 1.05);
  // The fan-out is detected: siblings forward the image only without multicast.
  EXPECT_EQ(figures.clone_counters.forwarded_bytes < scenario_.image_mib << 20, GetParam());
}

TEST_P(DistributionTest, ThreadsThatWakeLateStillUseMostOfTheLink) {
  GetLink().bytes_per_second = 125e6;
  scenario_.image_mib = 128;
  scenario_.clone_count = 4;
  scenario_.simulation.scheduling_delay = 1ms;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.6 * figures.wire_time);
}

TEST_P(DistributionTest, JitterOfTheServerIsNotTakenForAQueue) {
  GetLink().bytes_per_second = 125e6;
  scenario_.image_mib = 192;
  scenario_.clone_count = 4;
  scenario_.max_server_jitter = 15ms;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.5 * figures.wire_time);
}

TEST_P(DistributionTest, SequentialScanFillsTheLink) {
  scenario_.workload = Workload::kSequential;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.15 * figures.wire_time);
}

TEST_P(DistributionTest, SimultaneousFaultsOf64ClonesGetOneReply) {
  scenario_.clone_count = 64;
  scenario_.image_mib = 4;
  scenario_.workload = Workload::kSameOrder;
  scenario_.simulation.options.is_prefetch_enabled = false;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.sends_per_page, 1.05);
  EXPECT_GT(figures.server_counters.merged_requests, figures.server_counters.sent_pages);
}

TEST_P(DistributionTest, Serves256Clones) {
  scenario_.clone_count = 256;
  scenario_.image_mib = 4;
  scenario_.simulation.options.mtu = kMinMtu;
  EXPECT_LE(RunToCompletion().server_copies, 1.15);
}

TEST_P(DistributionTest, GroupStaysTogetherWhenItsHostsShareFewCores) {
  scenario_.clone_count = 96;
  scenario_.image_mib = 6;
  scenario_.open_interval = 1ms;
  scenario_.simulation.cpu = {.core_count = 2, .hosts_per_machine = 16, .batch_time = 300us};
  GetLink().bytes_per_second = 125e6;
  const Figures figures = RunToCompletion();
  EXPECT_EQ(figures.server_counters.slow_receivers, 0);
  EXPECT_LE(figures.server_copies, 1.15);
}

TEST_P(DistributionTest, StreamWaitsWhileHostsKeepJoining) {
  scenario_.image_mib = 16;
  scenario_.open_interval = 20ms;
  const Figures figures = RunToCompletion();
  // The server repairs, or a helper sends, whatever a late host has missed.
  EXPECT_EQ(figures.server_counters.repair_bytes, 0);
  EXPECT_EQ(figures.clone_counters.unicast_payload_bytes, 0);
  EXPECT_EQ(figures.clone_counters.forwarded_bytes == 0, GetParam());
}

TEST_P(DistributionTest, FaultsDoNotQueueBehindPrefetch) {
  GetLink().bytes_per_second = 125e6;
  scenario_.image_mib = 128;
  scenario_.workload = Workload::kProbe;
  scenario_.simulation.options.is_prefetch_enabled = false;
  EXPECT_LE(RunToCompletion().p99_fault_latency, 0.005);
}

// Frames then have their largest number of fragments.
TEST_P(DistributionTest, RepairsLossOnAFastLinkWithTheSmallestMtu) {
  GetLink().bytes_per_second = 1.25e9;
  GetLink().loss_fraction = 0.01;
  scenario_.clone_count = 1;
  scenario_.image_mib = 192;
  scenario_.workload = Workload::kSequential;
  scenario_.simulation.options.mtu = kMinMtu;
  EXPECT_LE(RunToCompletion().server_copies, 1.05);
}

TEST_P(DistributionTest, SiblingsRepairOnePercentLoss) {
  GetLink().loss_fraction = 0.01;
  scenario_.simulation.options.mtu = 1500;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.25 * figures.wire_time);
  EXPECT_LE(figures.server_copies, 1.05);
}

TEST_P(DistributionTest, EndGameIsShortAtFivePercentLoss) {
  GetLink().loss_fraction = 0.05;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.end_game_fraction, 0.15);
  EXPECT_LE(figures.duplicate_fraction, 0.05);
}

TEST_P(DistributionTest, SlowReceiverCatchesUpWithoutSlowingTheOthers) {
  const Figures undisturbed = RunToCompletion();
  scenario_.slow_rate_fraction = 0.1;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.1 * undisturbed.finish_time);
  EXPECT_LE(figures.disturbed_finish_time, 1.25 * 10 * figures.wire_time);
  EXPECT_LE(figures.server_copies, 1.15);
}

TEST_P(DistributionTest, RemovedReceiverRejoinsOnceItsLinkHasRecovered) {
  scenario_.image_mib = 128;
  scenario_.slow_rate_fraction = 0.1;
  scenario_.is_slow_link_repaired = true;
  scenario_.event_time = 800ms;
  const Figures figures = RunToCompletion();
  EXPECT_GT(figures.server_counters.slow_receivers, 0);
  EXPECT_LE(figures.clone_counters.unicast_payload_bytes, (scenario_.image_mib << 20) / 2);
}

// A helper must drop the pulls that the receiver abandons when it rejoins.
TEST_P(DistributionTest, RejoiningReceiverIsSentNoPageTwice) {
  scenario_.image_mib = 64;
  scenario_.slow_rate_fraction = 0.45;
  const Figures figures = RunToCompletion();
  EXPECT_GT(figures.server_counters.slow_receivers, 0);
  EXPECT_LE(figures.clone_counters.unicast_payload_bytes, scenario_.image_mib << 20);
}

TEST_P(DistributionTest, PausedReceiverCostsTheOthersUnderOneSecond) {
  scenario_.pause_duration = 10s;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, figures.wire_time + 1);
}

TEST_P(DistributionTest, PausedReceiverThatBlocksNobodyStaysInTheGroup) {
  scenario_.image_mib = 16;
  scenario_.event_time = 100ms;
  scenario_.pause_duration = 2s;
  EXPECT_EQ(RunToCompletion().server_counters.slow_receivers, 0);
}

TEST_P(DistributionTest, SiblingsWithholdPagesThatTheirClonesHaveModified) {
  scenario_.image_mib = 16;
  scenario_.event_time = 100ms;
  scenario_.pause_duration = 2s;
  scenario_.modified_fraction = 0.3;
  EXPECT_GT(RunToCompletion().clone_counters.digest_mismatches, 0);
}

TEST_P(DistributionTest, SparseAccessIsNotPrefetchedButCompletesTheStandby) {
  scenario_.workload = Workload::kSparse;
  scenario_.image_mib = 128;
  scenario_.has_standby = true;
  scenario_.linger_duration = 8s;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.median_received_bytes, 0.05);
  EXPECT_TRUE(figures.is_standby_complete);
}

TEST_P(DistributionTest, UntouchedHalfIsNotSent) {
  scenario_.clone_count = 2;
  scenario_.image_mib = 128;
  scenario_.linger_duration = 2s;
  for (const Workload workload : {Workload::kRandomHalf, Workload::kSequentialHalf}) {
    scenario_.workload = workload;
    EXPECT_LE(RunToCompletion().upper_half_fraction, 0.05);
  }
}

TEST_P(DistributionTest, FourForksShareTheLinks) {
  scenario_.clone_count = 4;
  scenario_.image_mib = 64;
  GetLink().bytes_per_second = 125e6;
  scenario_.fork_count = 4;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 4 * figures.wire_time / 0.85);
  EXPECT_GE(figures.first_finish_time, 0.8 * figures.finish_time);
}

TEST_P(DistributionTest, CompressionBeatsTheWireTime) {
  scenario_.random_fraction = 0.4;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 0.7 * figures.wire_time);
}

TEST_P(DistributionTest, WarmHostsReceiveOnlyDigestsAndMisses) {
  scenario_.warm_count = scenario_.clone_count;
  EXPECT_LE(RunToCompletion().median_received_bytes, 0.03);
}

TEST_P(DistributionTest, ColdMinorityCopiesFromWarmSiblings) {
  scenario_.warm_count = 6;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.server_copies, 0.3);
  EXPECT_LE(figures.finish_time, 1.25 * figures.wire_time);
}

TEST_P(DistributionTest, RepeatForkSendsOnlyTheChangedPagesAndNoOffers) {
  scenario_.warm_count = scenario_.clone_count;
  scenario_.are_caches_inherited = true;
  scenario_.cached_fraction = 0.98;
  for (const bool is_image_hinted : {false, true}) {
    scenario_.is_image_hinted = is_image_hinted;
    const Figures figures = RunToCompletion();
    EXPECT_EQ(figures.server_counters.offered_pages, 0);
    EXPECT_LE(figures.server_copies, 0.025);
  }
}

TEST_P(DistributionTest, RepeatForkFetchesTheChangedPagesWithoutFaults) {
  scenario_.warm_count = scenario_.clone_count;
  scenario_.are_caches_inherited = true;
  scenario_.cached_fraction = 0.98;
  scenario_.workload = Workload::kSparse;
  scenario_.linger_duration = 5s;
  EXPECT_NEAR(RunToCompletion().server_copies, 0.02, 0.005);
}

TEST_P(DistributionTest, RepeatForkWithManyScatteredChangesDoesNotSendWholeBlocks) {
  scenario_.warm_count = scenario_.clone_count;
  scenario_.are_caches_inherited = true;
  scenario_.cached_fraction = 0.7;
  EXPECT_LE(RunToCompletion().server_copies, 0.35);
}

TEST_P(DistributionTest, ColdHostInARepeatForkCopiesCompressedPagesFromSiblings) {
  scenario_.warm_count = scenario_.clone_count - 1;
  scenario_.are_caches_inherited = true;
  scenario_.cached_fraction = 1;
  scenario_.random_fraction = 0.4;
  // One helper is not enough.
  for (size_t host = 0; host < scenario_.warm_count; ++host) {
    scenario_.link_changes.push_back({0ms, host, LinkChange::Kind::kUplinkRate, 60});
  }
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.server_copies, 0.02);
  EXPECT_LE(figures.finish_time, 0.7 * figures.wire_time);
}

TEST_P(DistributionTest, CachedImageIsOfferedWithoutFaultsAndItsMissesAreNotSent) {
  scenario_.workload = Workload::kSparse;
  scenario_.linger_duration = 1s;
  scenario_.warm_count = scenario_.clone_count;
  scenario_.cached_fraction = 0;
  scenario_.common_page_count = (scenario_.image_mib << 20) / kPageSize / 2;
  const Figures figures = RunToCompletion();
  EXPECT_EQ(figures.clone_counters.reused_pages,
            scenario_.clone_count * scenario_.common_page_count);
  EXPECT_LE(figures.server_counters.sent_pages, 12);
}

TEST_P(DistributionTest, ImageThatNoCacheHasIsOnlySampled) {
  scenario_.workload = Workload::kSparse;
  scenario_.linger_duration = 1s;
  scenario_.warm_count = scenario_.clone_count;
  scenario_.cached_fraction = 0;
  EXPECT_LE(RunToCompletion().server_counters.offered_pages, kMaxOfferPageCount + 12);
}

TEST_P(DistributionTest, MissesOfAPartlyWarmHostDoNotReachTheGroup) {
  scenario_.image_mib = 128;
  scenario_.warm_count = scenario_.clone_count - 1;
  scenario_.other_cached_fraction = 0.4;
  EXPECT_LE(RunToCompletion().median_received_bytes, 0.12);
}

TEST_P(DistributionTest, UnevenlyWarmHostsAreNoSlowerThanColdOnes) {
  scenario_.image_mib = 128;
  scenario_.warm_count = scenario_.clone_count;
  scenario_.are_caches_uneven = true;
  const Figures figures = RunToCompletion();
  EXPECT_LE(figures.finish_time, 1.15 * figures.wire_time);
  EXPECT_LE(figures.server_copies, 1.05);
  EXPECT_LE(figures.clone_counters.unicast_payload_bytes, 1 << 20);
}

TEST_P(DistributionTest, UselessCachesCostLittle) {
  const Figures cold = RunToCompletion();
  scenario_.warm_count = scenario_.clone_count;
  scenario_.cached_fraction = 0;
  EXPECT_LE(RunToCompletion().finish_time, 1.05 * cold.finish_time);
}

TEST_P(DistributionTest, HostsWithOnlyTheFirstPagesCachedStayInTheGroup) {
  scenario_.workload = Workload::kSequential;
  scenario_.simulation.scheduling_delay = 500us;
  scenario_.warm_count = scenario_.clone_count;
  scenario_.cached_fraction = 0;
  scenario_.common_page_count = 1500;
  EXPECT_LE(RunToCompletion().clone_counters.unicast_payload_bytes, 1 << 20);
}

TEST_P(DistributionTest, CompletesOnAHostileNetworkWithEverySeed) {
  scenario_.image_mib = 8;
  scenario_.simulation.options.mtu = 1500;
  scenario_.simulation.scheduling_delay = 500us;
  GetLink().loss_fraction = 0.1;
  GetLink().mean_loss_burst_length = 8;
  GetLink().duplicate_fraction = 0.05;
  GetLink().reorder_fraction = 0.1;
  GetLink().delay = 2ms;
  for (scenario_.simulation.seed = 1; scenario_.simulation.seed <= 8; ++scenario_.simulation.seed) {
    EXPECT_TRUE(RunScenario(scenario_).is_finished) << "seed=" << scenario_.simulation.seed;
  }
}

TEST_P(DistributionTest, SameSeedGivesTheSameRun) {
  scenario_.image_mib = 8;
  GetLink().loss_fraction = 0.05;
  const Figures first = RunToCompletion();
  const Figures second = RunToCompletion();
  EXPECT_EQ(first.finish_time, second.finish_time);
  EXPECT_EQ(first.clone_counters.sent_bytes, second.clone_counters.sent_bytes);
}

TEST(BacklogWindowTest, CompressedFramesBridgeAShortStallOfOneHost) {
  const auto measure_finish_time = [](Duration stall_duration) {
    constexpr PageIndex kPageCount = 49152;
    Simulation simulation({.host_count = 4});
    Fork fork = simulation.CreateFork(kPageCount, /*servers=*/{0}, /*receivers=*/{1, 2, 3},
                                      /*random_fraction=*/0.25);
    fork.shape.prefetch_ranges = {{0, kPageCount}};
    simulation.OpenSession(0, fork, {.has_snapshot = true});
    const Participant& clone = simulation.OpenSession(1, fork);
    for (const size_t host : {2, 3}) simulation.OpenSession(host, fork);
    simulation.ScheduleAt(250ms,
                          [&] { simulation.PauseHost(3, stall_duration, /*is_buffering=*/true); });
    EXPECT_TRUE(simulation.RunUntil([&] { return clone.GetPeer().IsComplete(); }, 10s));
    return ToSeconds(simulation.GetElapsedTime());
  };
  EXPECT_LE(measure_finish_time(200ms), measure_finish_time(0ms) + 0.05);
}

TEST(StartupPushTest, UnchangedPagesAreSentOnlyIfAHostIsCold) {
  for (const bool is_last_host_warm : {true, false}) {
    Simulation simulation({.host_count = 4});
    Fork fork = simulation.CreateFork(4096, /*servers=*/{0}, /*receivers=*/{1, 2, 3});
    fork.shape.startup_ranges = {{0, 200}};
    fork.shape.constant_startup_ranges = {{100, 100}};
    fork.shape.unchanged_ranges = {{20, 4076}};
    const Participant& server = simulation.OpenSession(0, fork, {.has_snapshot = true});
    const Participant::Config warm_config{.cached_fraction = 1, .is_cache_inherited = true};
    for (const size_t host : {1, 2}) simulation.OpenSession(host, fork, warm_config);
    simulation.OpenSession(3, fork, is_last_host_warm ? warm_config : Participant::Config{});
    simulation.RunFor(200ms);
    EXPECT_EQ(server.GetPeer().GetCounters().sent_pages, is_last_host_warm ? 20 : 200);
  }
}

TEST(OfferSweepTest, RandomFaultsDoNotReorderTheBlocks) {
  constexpr PageIndex kPageCount = 65536;
  Simulation simulation({.host_count = 5, .worker_pool_bytes_per_second = 250e6});
  const Fork fork = simulation.CreateFork(kPageCount, /*servers=*/{0}, /*receivers=*/{1, 2, 3, 4});
  simulation.OpenSession(0, fork, {.has_snapshot = true});
  PageList pages(kPageCount);
  std::iota(pages.begin(), pages.end(), 0);
  Participant* clone = nullptr;
  for (size_t host = 1; host <= 4; ++host) {
    std::ranges::shuffle(pages, simulation.GetRandom());
    clone = &simulation.OpenSession(host, fork, {.cached_fraction = 1});
    clone->StartClone(pages);
  }
  const PageSet& present_pages = clone->GetPages();
  ASSERT_TRUE(simulation.RunUntil([&] { return present_pages.GetSize() >= kPageCount / 2; }, 10s));
  EXPECT_LE(present_pages.Count({kPageCount / 2, kPageCount / 2}), kPageCount / 16);
}

TEST(WarmCopyTest, SiblingsCountAsHelpersUntilTheColdHostIsComplete) {
  Simulation simulation({.host_count = 5});
  const Fork fork = simulation.CreateFork(8192, /*servers=*/{0, 1}, /*receivers=*/{1, 2, 3, 4});
  const Participant& server = simulation.OpenSession(0, fork, {.has_snapshot = true});
  const Participant& cold_standby = simulation.OpenSession(1, fork);
  std::vector<const Peer*> siblings;
  for (size_t host = 2; host < 5; ++host) {
    siblings.push_back(
        &simulation.OpenSession(host, fork, {.cached_fraction = 1, .is_cache_inherited = true})
             .GetPeer());
  }
  ASSERT_TRUE(simulation.RunUntil([&] { return cold_standby.GetPeer().IsComplete(); }, 1s));
  EXPECT_TRUE(std::ranges::all_of(siblings, &Peer::IsHelpingColdHost));
  EXPECT_EQ(server.GetPeer().GetCounters().sent_pages, 0);
  simulation.RunFor(1s);
  EXPECT_TRUE(std::ranges::none_of(siblings, &Peer::IsHelpingColdHost));
}

// The sender must not follow that queue, or the member never appears slower than the others.
TEST(MulticastFailureTest, SlowPortThatFillsTheSendQueueDoesNotSlowTheOthers) {
  Scenario scenario{.clone_count = 32,
                    .image_mib = 48,
                    .timeout = 3s,
                    .slow_rate_fraction = 0.1,
                    .is_slow_queue_charged_to_sender = true};
  scenario.simulation.link = {.bytes_per_second = 50e6, .queue_limit = 50ms};
  const Figures figures = RunScenario(scenario);
  EXPECT_LE(figures.finish_time, figures.wire_time + 0.3);
}

TEST(MulticastFailureTest, UsesTheRelayIfOnlySmallMulticastDatagramsArrive) {
  Scenario scenario{.clone_count = 4, .image_mib = 16, .timeout = 5s};
  scenario.simulation.max_multicast_datagram_bytes = 1472;
  const Figures figures = RunScenario(scenario);
  EXPECT_TRUE(figures.is_finished);
  EXPECT_LE(figures.server_copies, 1.05);
}

TEST(MulticastFailureTest, ChangesToTheRelayWithinOneSecond) {
  Scenario scenario{.clone_count = 8, .image_mib = 48, .is_multicast_dropped = true};
  scenario.simulation.link.bytes_per_second = 25e6;
  const Figures figures = RunScenario(scenario);
  EXPECT_LE(figures.finish_time, figures.wire_time + 1);
  EXPECT_EQ(figures.server_counters.fan_out_changes, 2);
}

}  // namespace
}  // namespace flockfork::simulator
