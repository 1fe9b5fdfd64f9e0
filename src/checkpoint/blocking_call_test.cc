#include "checkpoint/blocking_call.h"

#include <absl/synchronization/notification.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "checkpoint/checked_source.h"

namespace flockfork {
namespace {

class StalledSource : public ByteSource {
 public:
  absl::Status ReadBytes(uint64_t /*offset*/, std::span<std::byte> destination) override {
    ++read_count;
    may_answer.WaitForNotification();
    destination[0] = std::byte{7};
    return absl::OkStatus();
  }

  std::atomic<int> read_count = 0;
  absl::Notification may_answer;
};

bool RetryUntilOk(const std::function<absl::Status()>& call) {
  for (const TimePoint deadline = Clock::now() + 1min; Clock::now() < deadline;) {
    if (call().ok()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

TEST(BlockingCallTest, LimitsTheAbandonedCallsOfEachUser) {
  const auto may_return = std::make_shared<absl::Notification>();
  const auto block = [may_return] {
    may_return->WaitForNotification();
    return absl::OkStatus();
  };
  const auto succeed_as = [](uid_t uid) {
    return RunBlockingCall(uid, Clock::now() + 1min, absl::OkStatus);
  };
  for (int index = 0; index < 64; ++index) {
    ASSERT_TRUE(absl::IsDeadlineExceeded(RunBlockingCall(/*uid=*/1, Clock::now(), block)));
  }
  EXPECT_TRUE(absl::IsResourceExhausted(succeed_as(1)));
  EXPECT_EQ(succeed_as(2), absl::OkStatus());
  may_return->Notify();
  EXPECT_TRUE(RetryUntilOk([&] { return succeed_as(1); }));
}

TEST(BlockingCallTest, TimedSourceStartsNoReadWhileOneIsStalled) {
  const auto stalled = std::make_shared<StalledSource>();
  const auto source = MakeTimedSource(stalled, "/data", /*uid=*/3, /*timeout=*/20ms);
  std::byte byte{};
  const auto read_byte = [&] { return source->ReadBytes(0, {&byte, 1}); };
  EXPECT_EQ(read_byte(), absl::UnavailableError("the file system of /data does not respond"));
  EXPECT_TRUE(absl::IsUnavailable(read_byte()));
  EXPECT_LE(stalled->read_count, 1);
  stalled->may_answer.Notify();
  EXPECT_TRUE(RetryUntilOk(read_byte));
  EXPECT_EQ(byte, std::byte{7});
}

}  // namespace
}  // namespace flockfork
