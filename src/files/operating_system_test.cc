#include "files/operating_system.h"

#include <gtest/gtest.h>

#include "base/test_support.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

TEST(OperatingSystemTest, DigestCoversVersionsAndAddedProgramsButNotLocalFiles) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::filesystem::path& path, const char* text) {
    create_directories((root.GetPath() / path).parent_path());
    EXPECT_OK(WriteTextFile(root.GetPath() / path, text));
    return ComputeOperatingSystemDigest(root.GetPath());
  };
  EXPECT_EQ(write_file("usr/bin/sh", ""), "");
  write_file("usr/local/README", "");
  const std::string digest = write_file("var/lib/dpkg/status", "Package: a\nVersion: 1\n");
  EXPECT_NE(digest, "");
  EXPECT_EQ(write_file("usr/local/bin/aligner", ""), digest);
  EXPECT_NE(write_file("var/lib/dpkg/status", "Package: a\nVersion: 2\n"), digest);
  EXPECT_EQ(write_file("var/lib/dpkg/status", "Package: a\nVersion: 1\nConffiles: b\n"), digest);
  EXPECT_NE(write_file("usr/bin/aligner", ""), digest);
}

TEST(OperatingSystemTest, DigestOfAnEarlierTimeIsUnknown) {
  EXPECT_NE(GetOperatingSystemDigest(), "");
  EXPECT_EQ(GetOperatingSystemDigest(/*time_ns=*/1), "");
}

}  // namespace
}  // namespace flockfork
