#include "cluster/provisioning/host_selector.h"

#include <gmock/gmock.h>

#include "base/test_support.h"

namespace flockfork {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Key;

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr Duration kTimeout = 5s;
constexpr Duration kNoAnswer = 1h;

// A pool on a simulated clock. Placement prefers the hosts in the order of their names.
class HostSelectorTest : public testing::Test, private HostSelectorIo {
 protected:
  struct Host {
    Duration latency = 5ms;
    absl::Status reserve_status;
    absl::Status restore_status;
    uint32_t clone_count = 0;
  };

  absl::Status SelectHosts(uint32_t clone_count, uint32_t min_clone_count) {
    selector_.emplace(static_cast<HostSelectorIo&>(*this),
                      HostSelector::Options{clone_count, min_clone_count, kStartTime + kTimeout,
                                            /*seed=*/1, may_queue_, is_elastic_});
    return RunRound();
  }

  absl::Status RunNextRound(uint32_t clone_count) {
    selector_->StartNextRound(clone_count, now_ + kTimeout);
    return RunRound();
  }

  absl::Status RunRound() {
    selector_->SetGoal(HostSelector::Stage::kRestored, now_);
    for (;; now_ += 1ms) {
      if (selector_->NeedsPlacement()) selector_->HandlePlacement(PlaceHosts(), false, now_);
      while (!answers_.empty() && answers_.begin()->first <= now_) {
        answers_.extract(answers_.begin()).mapped()();
      }
      if (const auto outcome = selector_->RunStep(now_)) return *outcome;
    }
  }

  std::vector<std::string> GetRestoredNames() const {
    std::vector<std::string> names;
    for (const auto& host : selector_->GetRestoredHosts()) names.push_back(host.name());
    return names;
  }

  Duration GetElapsedTime() const { return now_ - kStartTime; }

  std::map<std::string, Host> hosts_;
  bool may_queue_ = false;
  bool is_elastic_ = false;
  bool has_queue_ = false;
  std::optional<HostSelector> selector_;
  std::vector<std::string> restore_call_names_;
  std::vector<std::string> cancelled_names_;
  std::vector<std::string> reconnected_names_;
  std::set<std::string> directly_called_names_;

 private:
  Placement PlaceHosts() const {
    Placement placement{.has_queue = has_queue_};
    for (const auto& [name, host] : hosts_) {
      Candidate& candidate = placement.candidates.emplace_back();
      candidate.host.set_name(name);
      candidate.affinity_rank = placement.candidates.size();
    }
    return placement;
  }

  uint64_t GenerateReservationId() override { return ++last_reservation_id_; }

  void StartReservations(std::span<const HostReservation> reservations) override {
    for (const HostReservation& reservation : reservations) {
      const Host& host = hosts_.at(reservation.host.name());
      answers_.emplace(now_ + host.latency, [this, reservation, &host] {
        if (host.clone_count > reservation.expected_clone_count) {
          selector_->HandleDecline(reservation.id, host.clone_count);
          return;
        }
        selector_->HandleAnswer(reservation.id, host.reserve_status, now_);
      });
    }
  }

  void StartRestores(std::span<const HostReservation> reservations,
                     std::span<const proto::HostReference> /*receivers*/) override {
    for (const HostReservation& reservation : reservations) {
      const Host& host = hosts_.at(restore_call_names_.emplace_back(reservation.host.name()));
      answers_.emplace(now_ + host.latency, [this, id = reservation.id, &host] {
        selector_->HandleAnswer(id, host.restore_status, now_);
      });
    }
  }

  void BypassForwarder(const HostReservation& reservation) override {
    directly_called_names_.insert(reservation.host.name());
  }
  void ReconnectHost(const HostReservation& reservation) override {
    reconnected_names_.push_back(reservation.host.name());
  }
  void CancelReservation(const HostReservation& reservation) override {
    cancelled_names_.push_back(reservation.host.name());
  }
  void AbandonCalls() override { answers_.clear(); }

  TimePoint now_ = kStartTime;
  uint64_t last_reservation_id_ = 0;
  std::multimap<TimePoint, std::function<void()>> answers_;
};

TEST_F(HostSelectorTest, RestoresOnlyThePreferredHosts) {
  hosts_ = {{"a", {}}, {"b", {}}, {"c", {}}};
  ASSERT_OK(SelectHosts(2, 2));
  EXPECT_THAT(restore_call_names_, ElementsAre("a", "b"));
  EXPECT_THAT(GetRestoredNames(), ElementsAre("a", "b"));
  EXPECT_THAT(directly_called_names_, IsEmpty());
  EXPECT_EQ(GetElapsedTime(), 10ms);
}

TEST_F(HostSelectorTest, ReplacesHostsThatRefuseDeclineOrFail) {
  hosts_ = {{"a", {.reserve_status = absl::ResourceExhaustedError("no memory")}},
            {"b", {.clone_count = 1}},
            {"c", {.restore_status = absl::ResourceExhaustedError("no memory for the image")}},
            {"d", {}}};
  ASSERT_OK(SelectHosts(1, 1));
  EXPECT_THAT(GetRestoredNames(), ElementsAre("d"));
}

TEST_F(HostSelectorTest, CancelsTheReservationOfAFailedRestore) {
  hosts_ = {{"a", {.restore_status = absl::ResourceExhaustedError("no memory")}}, {"b", {}}};
  ASSERT_OK(SelectHosts(1, 1));
  EXPECT_THAT(cancelled_names_, ElementsAre("a"));
}

TEST_F(HostSelectorTest, AsksASpareForAHostThatIsSlowerThanTheMedian) {
  hosts_ = {{"a", {}}, {"b", {.latency = kNoAnswer}}, {"c", {}}, {"d", {}}};
  ASSERT_OK(SelectHosts(3, 3));
  EXPECT_THAT(GetRestoredNames(), ElementsAre("a", "c", "d"));
  EXPECT_THAT(directly_called_names_, ElementsAre("b"));
  EXPECT_LT(GetElapsedTime(), 100ms);

  for (const auto& host : selector_->GetRestoredHosts()) selector_->KeepReservation(host);
  selector_->CancelReservations();
  EXPECT_THAT(cancelled_names_, ElementsAre("b"));
}

TEST_F(HostSelectorTest, AcceptsTheMinimumWhileTimeForTheCommitIsLeft) {
  hosts_ = {{"a", {}}, {"b", {.latency = kNoAnswer}}};
  ASSERT_OK(SelectHosts(2, 1));
  EXPECT_THAT(GetRestoredNames(), ElementsAre("a"));
  EXPECT_THAT(reconnected_names_, ElementsAre("b"));
  EXPECT_EQ(GetElapsedTime(), 1s);
}

TEST_F(HostSelectorTest, ElasticForkHardlyWaitsForADeadHost) {
  is_elastic_ = true;
  hosts_ = {{"a", {}}, {"b", {.latency = kNoAnswer}}};
  ASSERT_OK(SelectHosts(2, 1));
  EXPECT_EQ(GetElapsedTime(), 200ms);
}

TEST_F(HostSelectorTest, ReturnsItsReservationsWhileThePoolIsFull) {
  hosts_ = {{"a", {}}, {"b", {.reserve_status = absl::ResourceExhaustedError("full")}}};
  EXPECT_TRUE(absl::IsResourceExhausted(SelectHosts(2, 2)));
  EXPECT_TRUE(absl::IsResourceExhausted(RunNextRound(2)));
  EXPECT_THAT(cancelled_names_, ElementsAre("a", "a"));
  hosts_["b"] = {};
  ASSERT_OK(RunNextRound(2));
  EXPECT_THAT(restore_call_names_, ElementsAre("a", "b"));
}

TEST_F(HostSelectorTest, HostThatHasRoomAgainIsNoLongerListedAsRefusing) {
  const Host full_host{.reserve_status = absl::ResourceExhaustedError("full")};
  hosts_ = {{"a", full_host}, {"b", full_host}};
  EXPECT_FALSE(SelectHosts(2, 2).ok());
  EXPECT_THAT(selector_->ListRefusals(), ElementsAre(Key("a"), Key("b")));
  hosts_["a"] = {};
  EXPECT_FALSE(RunNextRound(2).ok());
  EXPECT_THAT(selector_->ListRefusals(), ElementsAre(Key("b")));
}

TEST_F(HostSelectorTest, OnlyANewForkYieldsToTheQueue) {
  has_queue_ = true;
  hosts_ = {{"a", {}}};
  ASSERT_OK(SelectHosts(1, 1));
  may_queue_ = true;
  EXPECT_TRUE(absl::IsResourceExhausted(SelectHosts(1, 1)));
  ASSERT_OK(selector_->GetPlacementError());
}

TEST_F(HostSelectorTest, AsksFewHostsOfAFullPoolBeforeItQueues) {
  may_queue_ = true;
  for (int index = 0; index < 1000; ++index) {
    hosts_[std::to_string(index)].reserve_status = absl::ResourceExhaustedError("full");
  }
  hosts_["0"].latency = kNoAnswer;
  EXPECT_TRUE(absl::IsResourceExhausted(SelectHosts(1, 1)));
  EXPECT_LT(selector_->ListRefusals().size(), 8);
  EXPECT_LT(GetElapsedTime(), 1s);
  EXPECT_FALSE(selector_->HasPersistentFailures());
}

TEST_F(HostSelectorTest, OneBrokenHostIsNoPersistentFailure) {
  hosts_ = {{"a", {.restore_status = absl::InternalError("broken")}},
            {"b", {.reserve_status = absl::ResourceExhaustedError("full")}}};
  EXPECT_FALSE(SelectHosts(1, 1).ok());
  for (int index = 0; index < 10; ++index) EXPECT_FALSE(RunNextRound(1).ok());
  EXPECT_FALSE(selector_->HasPersistentFailures());
  hosts_["b"] = hosts_["a"];
  EXPECT_FALSE(RunNextRound(1).ok());
  EXPECT_TRUE(selector_->HasPersistentFailures());
}

TEST_F(HostSelectorTest, FaultsOfHostsAreNoPersistentFailure) {
  for (const absl::Status& status :
       {absl::DeadlineExceededError("paused"), absl::CancelledError("shut down"),
        absl::FailedPreconditionError(kDaemonRestartedMessage)}) {
    hosts_ = {{"a", {.restore_status = status}}};
    EXPECT_FALSE(SelectHosts(1, 1).ok());
    for (int index = 0; index < 10; ++index) EXPECT_FALSE(RunNextRound(1).ok());
    EXPECT_FALSE(selector_->HasPersistentFailures()) << status;
  }
}

TEST_F(HostSelectorTest, FailsAtOnceIfThePoolIsTooSmall) {
  hosts_ = {{"a", {}}};
  EXPECT_TRUE(absl::IsResourceExhausted(SelectHosts(2, 2)));
  EXPECT_EQ(GetElapsedTime(), 0s);
}

TEST_F(HostSelectorTest, ReportsAFullPoolWhateverTheWordingOfTheRefusal) {
  hosts_ = {{"a", {.reserve_status = absl::ResourceExhaustedError("the quota is reached")}},
            {"b", {.latency = kNoAnswer}}};
  const absl::Status status = SelectHosts(1, 1);
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_THAT(std::string(status.message()), HasSubstr("a: the quota is reached"));
}

TEST_F(HostSelectorTest, ReportsATimeoutWhateverTheWordingOfAFailure) {
  hosts_ = {{"a", {.reserve_status = absl::InternalError("short of a complete reply")}},
            {"b", {.latency = kNoAnswer}}};
  const absl::Status status = SelectHosts(1, 1);
  EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
  EXPECT_THAT(std::string(status.message()), HasSubstr("b: no answer before the deadline"));
  EXPECT_EQ(GetElapsedTime(), kTimeout);
}

}  // namespace
}  // namespace flockfork
