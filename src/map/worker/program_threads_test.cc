#include "map/worker/program_threads.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <mutex>

#include "base/time.h"
#include "map/shim/shim_thread.h"

namespace flockfork {
namespace {

[[noreturn]] void CountIterationsAfterSuspension() {
  std::atomic<uint64_t> iteration_count = 0;
  for (const Duration interval : {0ms, 1ms}) {
    StartShimThread([&iteration_count, interval] {
      for (;; ++iteration_count) std::this_thread::sleep_for(interval);
    });
  }
  SuspendProgram();
  iteration_count = 0;
  kill(getpid(), SIGALRM);
  std::this_thread::sleep_for(50ms);
  _exit(iteration_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE);
}

TEST(ProgramThreadsTest, SuspendsThreadsThatBlockAllSignals) {
  EXPECT_EXIT(CountIterationsAfterSuspension(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

[[noreturn]] void LockAllocatorAfterSuspension() {
  std::mutex allocator_mutex;
  std::atomic<bool> has_waiter = false;
  std::latch locked(1);
  StartShimThread([&] {
    allocator_mutex.lock();
    locked.count_down();
    while (!has_waiter) std::this_thread::sleep_for(1ms);
    allocator_mutex.unlock();
    while (true) std::this_thread::sleep_for(1ms);
  });
  locked.wait();
  SuspendProgram([&](size_t /*size_bytes*/) {
    has_waiter = true;
    const std::lock_guard lock(allocator_mutex);
  });
  _exit(allocator_mutex.try_lock() ? EXIT_SUCCESS : EXIT_FAILURE);
}

TEST(ProgramThreadsTest, SuspendsNoThreadThatHoldsALockOfTheAllocator) {
  EXPECT_EXIT(LockAllocatorAfterSuspension(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace flockfork
