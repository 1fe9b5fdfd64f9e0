// Hosts that join, leave, drop pages and fail, in the simulator.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "simulation.h"

namespace flockfork::simulator {
namespace {

constexpr uint64_t kPageCount = 4096;
constexpr size_t kServerHost = 0;
constexpr size_t kStandbyHost = 1;
constexpr size_t kSpareHost = 6;
constexpr Duration kTimeout = 30s;

PageList ListPages(PageIndex first_page, uint64_t page_count) {
  PageList pages(page_count);
  std::iota(pages.begin(), pages.end(), first_page);
  return pages;
}

class FailoverTest : public testing::TestWithParam<bool> {
 protected:
  void OpenFork(const std::vector<size_t>& servers, const std::vector<size_t>& receivers) {
    fork_ = simulation_.CreateFork(kPageCount, servers, receivers);
    server_ = &simulation_.OpenSession(kServerHost, fork_, {.has_snapshot = true});
    for (const size_t host : receivers) clones_.push_back(&simulation_.OpenSession(host, fork_));
  }

  bool ReadPages(Participant& clone, PageList pages, Duration timeout = kTimeout) {
    clone.StartClone(std::move(pages));
    return simulation_.RunUntil([&] { return clone.GetFinishTime().has_value(); }, timeout);
  }

  bool WaitUntilComplete(const Participant& host) {
    return simulation_.RunUntil([&] { return host.GetPeer().IsComplete(); }, kTimeout);
  }

  void KillHost(size_t host) { simulation_.PauseHost(host, 24h); }

  Simulation simulation_{{.host_count = 7, .has_multicast = GetParam()}};
  Fork fork_;
  Participant* server_ = nullptr;
  std::vector<Participant*> clones_;
};

INSTANTIATE_TEST_SUITE_P(FanOut, FailoverTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Multicast" : "Relay"; });

TEST_P(FailoverTest, OneClonesFaultsPrefetchForItsSiblings) {
  OpenFork({kServerHost}, {2, 3, 4, 5});
  const PageList pages = {7, 1000, 2500, 4095};
  ASSERT_TRUE(ReadPages(*clones_[0], pages));
  simulation_.RunFor(10ms);
  for (Participant* sibling : std::span(clones_).subspan(1)) {
    ASSERT_TRUE(ReadPages(*sibling, pages));
    EXPECT_EQ(sibling->GetPeer().GetCounters().requested_pages, 0);
  }
}

TEST_P(FailoverTest, CompleteStandbyTakesOverWithinThreeSeconds) {
  OpenFork({kServerHost, kStandbyHost}, {kStandbyHost, 2, 3, 4});
  ASSERT_TRUE(WaitUntilComplete(*clones_[0]));
  KillHost(kServerHost);
  EXPECT_TRUE(ReadPages(*clones_[1], ListPages(0, kPageCount), 3s));
  EXPECT_TRUE(ReadPages(*clones_[2], ListPages(0, kPageCount), 1s));
}

TEST_P(FailoverTest, StandbyYieldsToAServerThatReturns) {
  OpenFork({kServerHost, kStandbyHost}, {kStandbyHost, 2, 3});
  simulation_.RunFor(20ms);
  simulation_.PauseHost(kServerHost, 5s);
  ASSERT_TRUE(simulation_.RunUntil([&] { return clones_[0]->GetPeer().IsServing(); }, 3s));
  EXPECT_TRUE(ReadPages(*clones_[1], ListPages(0, kPageCount)));
  EXPECT_FALSE(clones_[0]->GetPeer().IsServing());
  EXPECT_TRUE(WaitUntilComplete(*clones_[0]));
}

TEST_P(FailoverTest, SuccessorCompletesANewStandby) {
  OpenFork({kServerHost, kStandbyHost}, {kStandbyHost, 2, 3});
  ASSERT_TRUE(WaitUntilComplete(*clones_[0]));
  KillHost(kServerHost);
  fork_.group.servers = {Simulation::GetEndpoint(kStandbyHost), Simulation::GetEndpoint(2)};
  for (Participant* host : clones_) {
    host->RunEvent([&](Peer& peer) { peer.UpdateGroup(fork_.group); });
  }
  EXPECT_TRUE(WaitUntilComplete(*clones_[1]));
}

TEST_P(FailoverTest, SiblingsServeWhatTheyHaveAndAMissingPageBlocks) {
  OpenFork({kServerHost}, {2, 3});
  ASSERT_TRUE(ReadPages(*clones_[0], ListPages(0, 1024)));
  KillHost(kServerHost);
  fork_.group.receivers.push_back(Simulation::GetEndpoint(kSpareHost));
  Participant& restarted = simulation_.OpenSession(kSpareHost, fork_);
  EXPECT_TRUE(ReadPages(restarted, ListPages(0, 1024), 3s));
  EXPECT_FALSE(ReadPages(restarted, {kPageCount - 1}));
}

TEST_P(FailoverTest, UnlistedLateHostCatchesUpFromASibling) {
  OpenFork({kServerHost}, {2, 3, 4});
  ASSERT_TRUE(ReadPages(*clones_[0], ListPages(0, kPageCount)));
  simulation_.RunFor(100ms);
  EXPECT_TRUE(ReadPages(simulation_.OpenSession(kSpareHost, fork_), ListPages(0, kPageCount), 1s));
  EXPECT_LT(server_->GetPeer().GetCounters().unicast_payload_bytes, kPageCount * kPageSize / 4);
}

TEST_P(FailoverTest, LateHostWithASmallerMtuGetsThePagesOfAShortStream) {
  OpenFork({kServerHost}, {2});
  ASSERT_TRUE(ReadPages(*clones_[0], {7}));
  clones_[0]->LeaveGroup();
  EXPECT_TRUE(ReadPages(simulation_.OpenSession(kSpareHost, fork_, {.mtu = 1500}), {7}));
}

TEST_P(FailoverTest, HostThatReopensTheGenerationGetsEveryPageAgain) {
  OpenFork({kServerHost}, {2, 3});
  ASSERT_TRUE(ReadPages(*clones_[0], ListPages(0, kPageCount)));
  // Its leave notice is lost.
  simulation_.GetPort(2).is_connected = false;
  clones_[0]->LeaveGroup();
  simulation_.GetPort(2).is_connected = true;
  EXPECT_TRUE(ReadPages(simulation_.OpenSession(2, fork_), ListPages(0, kPageCount), 1s));
}

TEST_P(FailoverTest, ForgottenPagesAreFetchedAgainInBulk) {
  OpenFork({kServerHost}, {2});
  ASSERT_TRUE(ReadPages(*clones_[0], ListPages(0, kPageCount)));
  const uint64_t request_count = clones_[0]->GetPeer().GetCounters().requested_pages;
  clones_[0]->DropPages();
  EXPECT_TRUE(ReadPages(*clones_[0], ListPages(0, kPageCount)));
  EXPECT_LT(clones_[0]->GetPeer().GetCounters().requested_pages - request_count, kPageCount / 2);
}

TEST_P(FailoverTest, StartupPagesArriveWithoutARequest) {
  fork_ = simulation_.CreateFork(kPageCount, {kServerHost}, {2, 3, 4});
  fork_.shape.startup_ranges = {{0, 500}, {3998, 8}};
  simulation_.OpenSession(kServerHost, fork_, {.has_snapshot = true});
  for (const size_t host : {2, 3, 4}) clones_.push_back(&simulation_.OpenSession(host, fork_));
  EXPECT_FALSE(clones_[0]->GetPeer().HasReachedServer());
  simulation_.RunFor(1s);
  for (Participant* clone : clones_) {
    EXPECT_TRUE(clone->GetPeer().HasReachedServer());
    EXPECT_EQ(clone->GetPages().GetSize(), 508);
  }
}

TEST_P(FailoverTest, RandomFaultsCompleteBlocksDuringTheTransfer) {
  OpenFork({kServerHost}, {1, 2, 3, 4, 5, 6});
  for (Participant* clone : clones_) {
    PageList pages = ListPages(0, kPageCount);
    std::ranges::shuffle(pages, simulation_.GetRandom());
    clone->StartClone(pages);
  }
  const PageSet& pages = clones_[0]->GetPages();
  ASSERT_TRUE(
      simulation_.RunUntil([&] { return pages.GetSize() >= kPageCount * 3 / 4; }, kTimeout));
  uint64_t complete_page_count = 0;
  for (uint64_t index = 0; index < kPageCount / kBlockPageCount; ++index) {
    const size_t page_count = pages.ListPages(GetBlockRange(index), kBlockPageCount).size();
    if (page_count == kBlockPageCount) complete_page_count += page_count;
  }
  EXPECT_GE(complete_page_count, kPageCount / 3);
}

TEST_P(FailoverTest, HintedPagesArriveWithoutAFault) {
  OpenFork({kServerHost}, {2, 3});
  clones_[0]->RunEvent([](Peer& peer) { peer.PrefetchPages({100, 1000}); });
  simulation_.RunFor(1s);
  EXPECT_EQ(clones_[0]->GetPages().ListPages({0, kPageCount}, kPageCount), ListPages(100, 1000));
}

TEST_P(FailoverTest, EveryCloneFinishesAfterRandomPausesAndPartitions) {
  for (int round = 0; round < 12; ++round) {
    clones_.clear();
    OpenFork({kServerHost, kStandbyHost}, {kStandbyHost, 2, 3, 4, 5});
    std::mt19937_64& random = simulation_.GetRandom();
    for (Participant* clone : clones_) {
      PageList pages = ListPages(0, kPageCount);
      std::ranges::shuffle(pages, random);
      clone->StartClone(pages);
    }
    for (int fault = 0; fault < 5; ++fault) {
      simulation_.RunFor(std::chrono::milliseconds(random() % 60));
      const size_t host = random() % kSpareHost;
      const Duration duration = std::chrono::milliseconds(random() % 7000);
      if (random() % 2 == 0) {
        simulation_.PauseHost(host, duration);
        continue;
      }
      Network::Port& port = simulation_.GetPort(host);
      port.is_connected = false;
      simulation_.ScheduleAt(simulation_.GetElapsedTime() + duration,
                             [&port] { port.is_connected = true; });
    }
    const auto is_finished = [](const Participant* clone) {
      return clone->GetFinishTime().has_value();
    };
    ASSERT_TRUE(
        simulation_.RunUntil([&] { return std::ranges::all_of(clones_, is_finished); }, 12s))
        << "round=" << round;
    simulation_.RunFor(7s);
    server_->LeaveGroup();
    for (Participant* clone : clones_) clone->LeaveGroup();
  }
}

}  // namespace
}  // namespace flockfork::simulator
