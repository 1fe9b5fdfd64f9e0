#include "checkpoint/pause_copier.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace flockfork {
namespace {

// Page 0 holds a counter, which advances during each read of the constant page 1.
class CounterSource : public ByteSource {
 public:
  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override {
    std::ranges::fill(destination, std::byte{0});
    if (offset == 0) destination[0] = std::byte{count_};
    if (offset + destination.size() > kPageSize) ++count_;
    return absl::OkStatus();
  }

 private:
  uint8_t count_ = 0;
};

TEST(PauseCopierTest, AcceptsACounterThatChangesDuringEveryFullPass) {
  const auto copy = CopiedBytes::Allocate(2 * kPageSize);
  ASSERT_EQ(copy.status(), absl::OkStatus());
  PauseCopier copier;
  ASSERT_EQ(
      copier.CopyPart({*copy, {0, 2 * kPageSize}, std::make_shared<CounterSource>(), 0, "counter"}),
      absl::OkStatus());
  ASSERT_EQ(copier.StabilizeCopies(), absl::OkStatus());
  std::byte count{};
  ASSERT_EQ((*copy)->ReadBytes(0, {&count, 1}), absl::OkStatus());
  EXPECT_NE(count, std::byte{0});
}

}  // namespace
}  // namespace flockfork
