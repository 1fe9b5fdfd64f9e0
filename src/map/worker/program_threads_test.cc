#include "map/worker/program_threads.h"

#include <gtest/gtest.h>

#include <atomic>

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

}  // namespace
}  // namespace flockfork
