#include "checkpoint/agent/agent_client.h"

#include <gtest/gtest.h>

#include "checkpoint/agent/trampolines.h"

namespace flockfork {
namespace {

TEST(AgentClientTest, AcceptsOnlyTheAddressesOfTheTrampolines) {
  using agent_protocol::Trampolines;
  EXPECT_TRUE(CheckTrampolines(gettid(), GetTrampolines()).ok());
  Trampolines all_shifted = GetTrampolines();
  for (const auto field : {&Trampolines::syscall_address, &Trampolines::query_address,
                           &Trampolines::query_end_address}) {
    Trampolines one_shifted = GetTrampolines();
    ++(one_shifted.*field);
    ++(all_shifted.*field);
    EXPECT_TRUE(absl::IsPermissionDenied(CheckTrampolines(gettid(), one_shifted)));
  }
  EXPECT_TRUE(absl::IsPermissionDenied(CheckTrampolines(gettid(), all_shifted)));
}

}  // namespace
}  // namespace flockfork
