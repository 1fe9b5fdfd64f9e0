#include "genomics/reads/program_batches.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

namespace flockfork {
namespace {

uint64_t GetBatchOfCommand(const std::string& command) {
  const std::vector<std::string> words = absl::StrSplit(command, ' ');
  return GetBatchBaseCount(words[0], std::span(words).subspan(1));
}

TEST(ProgramBatchesTest, FollowsTheOptionsOfBwaMem) {
  EXPECT_EQ(GetBatchOfCommand("bwa mem ref {1}"), 10'000'000);
  EXPECT_EQ(GetBatchOfCommand("bwa mem -t 0 -K 0 ref {1}"), 10'000'000);
  EXPECT_EQ(GetBatchOfCommand("bwa mem -Mt4 ref {1}"), 40'000'000);
  EXPECT_EQ(GetBatchOfCommand("bwa-mem2.avx2 mem ref {1} -t 3"), 30'000'000);
  EXPECT_EQ(GetBatchOfCommand("bwa mem -K 7 -t 4 -YK 5000 ref {1}"), 5000);
  EXPECT_EQ(GetBatchOfCommand("bwa mem -K 100M ref {1}"), 100);
  EXPECT_EQ(GetBatchOfCommand("bwa mem -H -K5 -R@RG-t9 -- -t2 {1}"), 10'000'000);
}

TEST(ProgramBatchesTest, IsZeroForOtherCommands) {
  EXPECT_EQ(GetBatchOfCommand("bwa"), 0);
  EXPECT_EQ(GetBatchOfCommand("bwa fastmap ref {1}"), 0);
  EXPECT_EQ(GetBatchOfCommand("minimap2 mem -K 5000 {1}"), 0);
}

}  // namespace
}  // namespace flockfork
