#include "map/worker/program_threads.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <semaphore>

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
  std::binary_semaphore allocator_lock(1);
  std::atomic<bool> has_waiter = false;
  std::latch locked(1);
  StartShimThread([&] {
    allocator_lock.acquire();
    locked.count_down();
    while (!has_waiter) std::this_thread::sleep_for(1ms);
    allocator_lock.release();
    while (true) std::this_thread::sleep_for(1ms);
  });
  locked.wait();
  SuspendProgram([&](size_t /*size_bytes*/) {
    has_waiter = true;
    while (!allocator_lock.try_acquire()) std::this_thread::sleep_for(1ms);
    allocator_lock.release();
  });
  _exit(allocator_lock.try_acquire() ? EXIT_SUCCESS : EXIT_FAILURE);
}

TEST(ProgramThreadsTest, SuspendsNoThreadThatHoldsALockOfTheAllocator) {
  EXPECT_EXIT(LockAllocatorAfterSuspension(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace flockfork
