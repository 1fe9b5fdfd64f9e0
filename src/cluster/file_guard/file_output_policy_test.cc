#include "cluster/file_guard/file_output_policy.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <gmock/gmock.h>

#include "protocol/guest_protocol.h"

namespace flockfork {
namespace {

FileOutputPolicy CreatePolicy(const std::string& log_pattern) {
  const auto kind = static_cast<char>(guest_protocol::FileRuleKind::kLogPattern);
  return FileOutputPolicy::Parse(kind + log_pattern).value();
}

FileOperation MakeOpen(const std::string& path, uint64_t flags = O_WRONLY | O_TRUNC) {
  return {.path = path, .flags = flags, .portable_path = path};
}

TEST(FileOutputPolicyTest, AllowsDevicesButNotSharedMemoryFiles) {
  FileOutputPolicy policy = CreatePolicy("*.log");
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/dev/pts/1")), FileDecision::kAllow);
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/dev/shm/sem.lock")), FileDecision::kAllow);
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/dev/shm/out.sam")), FileDecision::kForbid);
}

TEST(FileOutputPolicyTest, TreatsExtendedPatternSyntaxAsLiteralText) {
  FileOutputPolicy policy = CreatePolicy("@(a|b)");
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/a")), FileDecision::kForbid);
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/@(a|b)")), FileDecision::kRedirectToLog);
}

// A matcher that backtracks exponentially would never return.
TEST(FileOutputPolicyTest, TerminatesForAmbiguousPatterns) {
  for (const std::string element : {"*(a|aa)", "+(*)", "*a", "*[a]", "*?a"}) {
    std::string pattern;
    for (int index = 0; index < 100; ++index) pattern += element;
    EXPECT_EQ(CreatePolicy(pattern + "b").CheckOperation(MakeOpen("/" + std::string(250, 'a'))),
              FileDecision::kForbid);
  }
}

TEST(FileOutputPolicyTest, ListsLogFilesThatAreNotOnlyAppendedTo) {
  FileOutputPolicy policy = CreatePolicy("*.log");
  policy.CheckOperation(MakeOpen("/appended.log", O_WRONLY | O_APPEND));
  policy.CheckOperation(MakeOpen("/read.log", O_RDONLY));
  policy.CheckOperation(MakeOpen("/truncated.log", O_WRONLY | O_APPEND | O_TRUNC));
  policy.CheckOperation({FileOperation::Kind::kRename, "/renamed.log", 0, "./renamed.log"});
  EXPECT_THAT(policy.GetLogFilePaths(), testing::ElementsAre("./renamed.log", "/truncated.log"));
}

TEST(FileOutputPolicyTest, LimitsTotalSizeOfDistinctLogPaths) {
  constexpr size_t kPathBytes = 16;
  FileOutputPolicy policy = CreatePolicy("*");
  for (size_t index = 0; index < 2 * FileOutputPolicy::kMaxLogPathBytes / kPathBytes; ++index) {
    ASSERT_EQ(policy.CheckOperation(MakeOpen(absl::StrFormat("/%015d", index / 2))),
              FileDecision::kRedirectToLog);
  }
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/a")), FileDecision::kTooManyLogFiles);
}

// In the kernel, the call could succeed after another task has deleted the entry.
TEST(FileOutputPolicyTest, AnswersCreationOfExistingTemporaryEntryItself) {
  const auto kind = static_cast<char>(guest_protocol::FileRuleKind::kTemporaryDirectory);
  FileOutputPolicy policy = FileOutputPolicy::Parse(kind + std::string("/tmp")).value();
  FileOperation creation{.kind = FileOperation::Kind::kCreateDirectory,
                         .path = "/tmp/a",
                         .flags = S_IRWXU,
                         .has_existing_entry = true};
  EXPECT_EQ(policy.CheckOperation(creation), FileDecision::kFailAsExisting);
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/tmp/a/b")), FileDecision::kForbid);
  creation.has_existing_entry = false;
  EXPECT_EQ(policy.CheckOperation(creation), FileDecision::kAllow);
  EXPECT_EQ(policy.CheckOperation(MakeOpen("/tmp/a/b")), FileDecision::kAllow);
}

}  // namespace
}  // namespace flockfork
