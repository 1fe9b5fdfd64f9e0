// Helpers for unit tests.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <string>
#include <thread>

#include "base/status.h"
#include "base/time.h"

#define ASSERT_OK(status) ASSERT_EQ(status, absl::OkStatus())
#define EXPECT_OK(status) EXPECT_EQ(status, absl::OkStatus())

namespace flockfork {

// Long enough that only a failure reaches it, also on a loaded machine.
inline TimePoint GetTestDeadline() { return Clock::now() + 60s; }

// Polls `predicate`. Returns false if it is still false at the test deadline.
[[nodiscard]] inline bool WaitUntil(const std::function<bool()>& predicate) {
  for (const TimePoint deadline = GetTestDeadline(); !predicate();) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// Aborts the test program if `result` is an error.
template <typename Value>
Value GetValue(absl::StatusOr<Value> result) {
  EXPECT_OK(result.status());
  return std::move(result).value();
}

// Deleted, with its contents, by the destructor.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string path = std::filesystem::temp_directory_path() / "flockfork-test-XXXXXX";
    FF_CHECK(mkdtemp(path.data()) != nullptr);
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace flockfork
