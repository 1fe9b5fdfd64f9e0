// What 64 clones cost their memory server after a fault that affects all of them.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "simulation.h"

namespace flockfork::simulator {
namespace {

constexpr uint64_t kPageCount = 3072;
constexpr size_t kCloneCount = 64;
constexpr size_t kServerHost = 0;
constexpr size_t kStandbyHost = 1;

class ImplosionTest : public testing::TestWithParam<bool> {
 protected:
  void OpenFork(const std::vector<size_t>& servers) {
    std::vector<size_t> receivers(kCloneCount);
    std::iota(receivers.begin(), receivers.end(), kStandbyHost + 1);
    fork_ = simulation_.CreateFork(kPageCount, servers, receivers);
    server_ = &simulation_.OpenSession(kServerHost, fork_, {.has_snapshot = true});
  }

  Participant& StartClone(size_t host, const Participant::Config& config = {}) {
    PageList pages(kPageCount);
    std::iota(pages.begin(), pages.end(), 0);
    std::ranges::shuffle(pages, simulation_.GetRandom());
    clones_.push_back(&simulation_.OpenSession(host, fork_, config));
    clones_.back()->StartClone(std::move(pages));
    return *clones_.back();
  }

  void StartClones(const Participant::Config& config = {}) {
    for (size_t index = 1; index <= kCloneCount; ++index) StartClone(kStandbyHost + index, config);
  }

  bool WaitForClones() {
    const auto is_finished = [](const Participant* clone) {
      return clone->GetFinishTime().has_value();
    };
    return simulation_.RunUntil([&] { return std::ranges::all_of(clones_, is_finished); }, 20s);
  }

  // Includes headers, repairs and control messages.
  static double CountSentImages(const Participant& host) {
    return static_cast<double>(host.GetPeer().GetCounters().sent_bytes) / (kPageCount * kPageSize);
  }

  Simulation simulation_{{.host_count = kCloneCount + 2,
                          .link = {.bytes_per_second = 12.5e6, .queue_limit = 100ms},
                          .has_multicast = GetParam()}};
  Fork fork_;
  Participant* server_ = nullptr;
  std::vector<Participant*> clones_;
};

INSTANTIATE_TEST_SUITE_P(FanOut, ImplosionTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Multicast" : "Relay"; });

TEST_P(ImplosionTest, StandbyTakesOverHostsWithCaches) {
  OpenFork({kServerHost, kStandbyHost});
  const Participant& standby = simulation_.OpenSession(kStandbyHost, fork_);
  ASSERT_TRUE(simulation_.RunUntil([&] { return standby.GetPeer().IsComplete(); }, 20s));
  StartClones({.cached_fraction = 0});
  simulation_.RunFor(300ms);
  simulation_.PauseHost(kServerHost, 24h);
  EXPECT_TRUE(WaitForClones());
  EXPECT_LE(CountSentImages(standby), 4);
}

TEST_P(ImplosionTest, ServerReturnsFromAPartition) {
  OpenFork({kServerHost});
  StartClones();
  simulation_.RunFor(400ms);
  simulation_.GetPort(kServerHost).is_connected = false;
  simulation_.RunFor(4s);
  simulation_.GetPort(kServerHost).is_connected = true;
  EXPECT_TRUE(WaitForClones());
  EXPECT_LE(CountSentImages(*server_), 4);
}

TEST_P(ImplosionTest, ClonesRestartTogetherOnColdHosts) {
  OpenFork({kServerHost});
  Participant& first_attempt = StartClone(kStandbyHost);
  ASSERT_TRUE(WaitForClones());
  first_attempt.LeaveGroup();
  StartClones();
  EXPECT_TRUE(WaitForClones());
  EXPECT_LE(CountSentImages(*server_), 4);
}

}  // namespace
}  // namespace flockfork::simulator
