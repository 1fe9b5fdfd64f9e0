#include "cluster/file_guard/guest_path.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace flockfork {
namespace {

absl::Status ResolveNestedPath(int component_count) {
  std::filesystem::path path = "/";
  for (int index = 0; index < component_count; ++index) path /= "absent";
  return ResolveGuestPath(gettid(), path, /*follows_last_link=*/true).status();
}

TEST(GuestPathTest, LimitsComponentCount) {
  EXPECT_EQ(ResolveNestedPath(1000), absl::OkStatus());
  EXPECT_TRUE(absl::IsOutOfRange(ResolveNestedPath(1100)));
}

}  // namespace
}  // namespace flockfork
