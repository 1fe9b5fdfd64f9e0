#include "transport/sender/rejoin_policy.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

// Whether a host may join `seconds` after its second removal, at `percent` of the stream's rate.
bool MayRejoin(uint64_t percent, uint64_t seconds) {
  const TimePoint removal_time = TimePoint{} + 1h;
  RejoinPolicy policy;
  for (int count = 0; count < 2; ++count) {
    policy.HandleJoin(removal_time);
    policy.HandleFailure(/*is_link_slow=*/true, removal_time, {}, removal_time);
    policy.HandleRemoval(removal_time);
  }
  proto::ReceiverStatus status;
  status.set_is_catching_up(true);
  return policy.MayJoin(status, RejoinPolicy::Traffic{percent * seconds, 100 * seconds},
                        removal_time + std::chrono::seconds(seconds));
}

TEST(RejoinPolicyTest, HostWithASlowHelperRejoinsLater) {
  EXPECT_TRUE(MayRejoin(90, 2));
  EXPECT_FALSE(MayRejoin(36, 4));
  EXPECT_TRUE(MayRejoin(36, 5));
  EXPECT_FALSE(MayRejoin(1, 60));
}

}  // namespace
}  // namespace flockfork
