#include "base/condition_variable.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace flockfork {
namespace {

class ConditionVariableTest : public testing::Test {
 protected:
  absl::Mutex mutex_;
  ConditionVariable changed_;
  int count_ ABSL_GUARDED_BY(mutex_) = 0;
};

TEST_F(ConditionVariableTest, LosesNoNotification) {
  constexpr int kThreadCount = 3;
  constexpr int kFinalCount = 3000;
  std::vector<std::jthread> threads;
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([this, index] {
      for (int expected = index; expected < kFinalCount; expected += kThreadCount) {
        absl::ReleasableMutexLock lock(&mutex_);
        changed_.WaitForCondition(
            mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return count_ == expected; });
        ++count_;
        lock.Release();
        changed_.NotifyAll();
      }
    });
  }
  threads.clear();
  const absl::MutexLock lock(&mutex_);
  EXPECT_EQ(count_, kFinalCount);
}

TEST_F(ConditionVariableTest, ReturnsThePredicateAtTheDeadline) {
  const absl::MutexLock lock(&mutex_);
  const TimePoint deadline = Clock::now() + 5ms;
  EXPECT_FALSE(changed_.WaitUntil(mutex_, deadline, [] { return false; }));
  EXPECT_GE(Clock::now(), deadline);
  EXPECT_TRUE(changed_.WaitUntil(mutex_, TimePoint::min(), [] { return true; }));
}

TEST_F(ConditionVariableTest, StopRequestEndsTheWait) {
  const std::jthread thread([this](const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    ++count_;
    changed_.NotifyOne();
    EXPECT_FALSE(changed_.WaitUntil(mutex_, TimePoint::max(), stop_token, [] { return false; }));
  });
  const absl::MutexLock lock(&mutex_);
  changed_.WaitForCondition(mutex_,
                            [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return count_ == 1; });
}

}  // namespace
}  // namespace flockfork
