#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstddef>
#include <functional>

#include "base/page.h"
#include "base/unique_fd.h"
#include "memory/clone_userfaultfds.h"
#include "memory/image_mapping.h"
#include "paging/testing/test_image.h"

namespace flockfork {

// The address of image page `page` in a test clone that has not moved it.
inline std::byte* GetTestPage(PageIndex page) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<std::byte*>(kTestImageAddress) + page * kPageSize;
}

// Returns a zeroed counter that stays shared with child processes. It is never freed.
std::atomic<uint64_t>& CreateSharedCounter();

// A child process, the init process of a new PID namespace, whose memory at kTestImageAddress is
// registered with a userfaultfd in the way that a restored clone's is.
class TestClone {
 public:
  // After Release, the child runs `body` and exits with status 0. `body` checks with FF_CHECK.
  TestClone(uint64_t page_count, const std::function<void()>& body, int mapping_flags = 0,
            const ImageMapping& image = {});
  ~TestClone();

  CloneUserfaultfds TakeUserfaultfds() { return std::move(userfaultfds_); }
  pid_t GetPid() const { return pid_; }
  int GetPidfd() const { return pidfd_.Get(); }
  void Release() const;

  // Returns the wait(2) status.
  int WaitForExit();

 private:
  pid_t pid_ = 0;
  UniqueFd pidfd_;
  UniqueFd connection_;
  CloneUserfaultfds userfaultfds_;
  bool is_reaped_ = false;
};

// Forks with fork(2), runs `body` in the child, and checks that it exits with status 0.
void RunInChild(const std::function<void()>& body);

}  // namespace flockfork
