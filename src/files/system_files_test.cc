#include "files/system_files.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/test_support.h"

namespace flockfork {
namespace {

class SystemFilesTest : public testing::Test {
 protected:
  // Without an age, the file is one that an installation script has generated.
  void WriteFile(const std::string& path, const std::string& text, int age_days = 0) const {
    const std::filesystem::path full_path = root_.GetPath() / path;
    create_directories(full_path.parent_path());
    std::ofstream(full_path) << text;
    if (age_days != 0) last_write_time(full_path, start_time_ - age_days * 24h);
  }

  bool AreDigestsEqual() {
    const TimePoint deadline = Clock::now() + 1min;
    return left_.WaitForDigest(deadline).value() == right_.WaitForDigest(deadline).value();
  }

  const TemporaryDirectory root_;
  const std::filesystem::file_time_type start_time_ = std::chrono::file_clock::now();
  SystemFiles left_{root_.GetPath() / "left"};
  SystemFiles right_{root_.GetPath() / "right"};
};

TEST_F(SystemFilesTest, OnlyDifferencesThatProgramsCanSeeCount) {
  for (const std::string host : {"left", "right"}) {
    WriteFile(host + "/lib/python/module.py", "A = 1", /*age_days=*/9);
    WriteFile(host + "/lib/locale/archive", "en");
    WriteFile(host + "/lib/python/__pycache__/module.pyc", host);
    WriteFile(host + "/local/bin/tool", host);
  }
  EXPECT_TRUE(AreDigestsEqual());
  WriteFile("right/lib/python/module.py", "A = 2", /*age_days=*/3);
  EXPECT_FALSE(AreDigestsEqual());
  WriteFile("right/lib/python/module.py", "A = 1", /*age_days=*/9);
  WriteFile("right/lib/locale/archive", "en");
  EXPECT_TRUE(AreDigestsEqual());
  WriteFile("right/lib/locale/archive", "de");
  EXPECT_FALSE(AreDigestsEqual());
  EXPECT_EQ(left_.WaitForDigest(Clock::now() + 1min, /*time_ns=*/1), "");
}

}  // namespace
}  // namespace flockfork
