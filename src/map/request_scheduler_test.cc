#include "map/request_scheduler.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Request;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

constexpr size_t kMaxActiveReadCount = 8;

auto HasCloneId(uint32_t clone_id) { return Field(&Request::clone_id, clone_id); }

class RequestSchedulerTest : public testing::Test {
 protected:
  // Clones from ID 100 on hold all active reads.
  void SetUp() override {
    for (uint32_t index = 0; index < kMaxActiveReadCount; ++index) {
      AddRead(100 + index);
    }
    ASSERT_THAT(StartRequests(), SizeIs(kMaxActiveReadCount));
  }

  void AddRead(uint32_t clone_id) {
    scheduler_.AddRequest({.operation = Operation::kReadInput, .clone_id = clone_id});
  }
  std::vector<Request> StartRequests(Duration elapsed = 0s) {
    return scheduler_.StartRequests(TimePoint{} + elapsed);
  }

  RequestScheduler scheduler_{kMaxActiveReadCount};
};

TEST_F(RequestSchedulerTest, StartsReadOfLowestCloneIdWhenAnotherFinishes) {
  for (const uint32_t clone_id : {3, 1, 2}) AddRead(clone_id);
  EXPECT_THAT(StartRequests(), IsEmpty());
  scheduler_.FinishRequest(100);
  EXPECT_THAT(StartRequests(), ElementsAre(HasCloneId(1)));
}

TEST_F(RequestSchedulerTest, StartsSmallRequestsAtOnce) {
  scheduler_.AddRequest({.operation = Operation::kGetSlice, .clone_id = 200});
  EXPECT_THAT(StartRequests(), ElementsAre(HasCloneId(200)));
}

TEST_F(RequestSchedulerTest, StuckRepliesBlockOnlyTheirOwnClones) {
  for (const uint32_t clone_id : {100, 100, 200}) AddRead(clone_id);
  EXPECT_THAT(StartRequests(RequestScheduler::kActiveTimeout), ElementsAre(HasCloneId(200)));
  scheduler_.FinishRequest(100);
  EXPECT_THAT(StartRequests(RequestScheduler::kActiveTimeout), ElementsAre(HasCloneId(100)));
}

}  // namespace
}  // namespace flockfork
