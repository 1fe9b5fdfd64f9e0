#include "worker/input_pipe.h"

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(InputPipeTest, LastRecordIsReachedWithItsFirstByte) {
  for (const std::string record : {"@a\nAC\n+\n@>\n", "@a\n\n+\n\n", ">a\nAC\nGT\n"}) {
    for (std::string prefix : {std::string(), record + record}) {
      const std::string text = prefix + record;
      InputPipe pipe(*CreateLargePipe(), text);
      ASSERT_OK(pipe.WriteText());
      EXPECT_EQ(pipe.GetWriteFd(), -1);
      ASSERT_EQ(read(pipe.GetReadFd(), prefix.data(), prefix.size()), prefix.size());
      EXPECT_FALSE(pipe.HasReachedLastRecord()) << text;
      char marker = 0;
      ASSERT_EQ(read(pipe.GetReadFd(), &marker, 1), 1);
      EXPECT_TRUE(pipe.HasReachedLastRecord()) << text;
    }
  }
}

TEST(InputPipeTest, FullPipeDoesNotBlock) {
  const std::string text = ">a\n" + std::string(4 << 20, 'A') + "\n>b\nA\n";
  InputPipe pipe(*CreateLargePipe(), text);
  ASSERT_OK(pipe.WriteText());
  ASSERT_OK(pipe.WriteText());
  EXPECT_GE(pipe.GetWriteFd(), 0);
  EXPECT_FALSE(pipe.HasReachedLastRecord());
}

}  // namespace
}  // namespace flockfork
