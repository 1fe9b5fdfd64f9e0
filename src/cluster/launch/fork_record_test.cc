#include "cluster/launch/fork_record.h"

#include <gtest/gtest.h>

#include "store/etcd/etcd_requests.h"
#include "store/schema.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

TEST(ResolveForkTest, ReportsAnImmediateErrorOnlyAtTheDeadline) {
  TestEtcd etcd;
  ForkStore forks(etcd.GetClient());
  GetValue(
      RunOperations(etcd.GetClient(), {MakePut(GetRecordKey("f"), "\xff")}, GetTestDeadline()));
  const TimePoint deadline = Clock::now() + 300ms;
  EXPECT_TRUE(absl::IsUnavailable(ResolveFork(forks, "f", "reason", deadline).status()));
  EXPECT_GE(Clock::now(), deadline);
}

}  // namespace
}  // namespace flockfork
