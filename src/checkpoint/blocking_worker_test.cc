#include "checkpoint/blocking_worker.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "checkpoint/files/checked_source.h"

namespace flockfork {
namespace {

class StalledSource : public ByteSource {
 public:
  absl::Status ReadBytes(uint64_t /*offset*/, std::span<std::byte> destination) override {
    ++read_count;
    may_answer.wait();
    destination[0] = std::byte{7};
    return absl::OkStatus();
  }

  std::atomic<int> read_count = 0;
  std::latch may_answer{1};
};

bool RetryUntilOk(const std::function<absl::Status()>& call) {
  for (const TimePoint deadline = Clock::now() + 1min; Clock::now() < deadline;) {
    if (call().ok()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

TEST(BlockingWorkerTest, SkipsTheCallsAfterAnError) {
  const auto worker = BlockingWorker::Start(/*uid=*/4).value();
  bool has_run = false;
  worker->PostCall([] { return absl::AbortedError("first"); });
  worker->PostCall([&] {
    has_run = true;
    return absl::OkStatus();
  });
  EXPECT_EQ(worker->WaitForCalls(Clock::now() + 1min), absl::AbortedError("first"));
  EXPECT_FALSE(has_run);
}

TEST(BlockingWorkerTest, LimitsTheAbandonedWorkersOfEachUser) {
  const auto may_return = std::make_shared<std::latch>(1);
  for (int index = 0; index < 64; ++index) {
    const auto has_started = std::make_shared<std::latch>(1);
    const auto worker = BlockingWorker::Start(/*uid=*/1).value();
    worker->PostCall([has_started, may_return] {
      has_started->count_down();
      may_return->wait();
      return absl::OkStatus();
    });
    has_started->wait();
    ASSERT_TRUE(absl::IsDeadlineExceeded(worker->WaitForCalls(Clock::now())));
  }
  EXPECT_TRUE(absl::IsResourceExhausted(BlockingWorker::Start(/*uid=*/1).status()));
  EXPECT_EQ(BlockingWorker::Start(/*uid=*/2).status(), absl::OkStatus());
  may_return->count_down();
  EXPECT_TRUE(RetryUntilOk([] { return BlockingWorker::Start(/*uid=*/1).status(); }));
}

TEST(BlockingWorkerTest, TimedSourceStartsNoReadWhileOneIsStalled) {
  const auto stalled = std::make_shared<StalledSource>();
  const auto source = MakeTimedSource(stalled, "/data", /*uid=*/3, /*timeout=*/200ms);
  std::byte byte{};
  const auto read_byte = [&] { return source->ReadBytes(0, {&byte, 1}); };
  EXPECT_EQ(read_byte(), absl::UnavailableError("the file system of /data does not respond"));
  ASSERT_TRUE(RetryUntilOk([&] {
    return stalled->read_count > 0 ? absl::OkStatus() : read_byte();  // Its thread can start late.
  }));
  EXPECT_TRUE(absl::IsUnavailable(read_byte()));
  EXPECT_EQ(stalled->read_count, 1);
  stalled->may_answer.count_down();
  EXPECT_TRUE(RetryUntilOk(read_byte));
  EXPECT_EQ(byte, std::byte{7});
}

}  // namespace
}  // namespace flockfork
