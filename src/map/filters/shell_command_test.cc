#include "map/filters/shell_command.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

using Programs = std::vector<std::vector<std::string>>;

TEST(ShellCommandTest, PlainPipelineHasItsArguments) {
  const ShellCommand command =
      ParseShellCommand("a -e 'x > $1' \"\\\"\\n\" b\\ c 2>/dev/null|b '' \\\n d 2> log");
  EXPECT_TRUE(command.is_plain_pipeline);
  EXPECT_EQ(command.programs, (Programs{{"a", "-e", "x > $1", "\"\\n", "b c"}, {"b", "", "d"}}));
  EXPECT_EQ(ParseShellCommand(" a|'b c' d|e").name_end_offsets, (std::vector<size_t>{2, 8, 12}));
}

TEST(ShellCommandTest, OtherSyntaxIsNotPlain) {
  for (const char* text : {"a $b", "a \"$b\"", "a `b`", "a; b", "a && b", "a || b", "a &", "a > b",
                           "a < b", "a 2>&1", "a *", "(a)", "a 'b", "a\nb", "a |", " "}) {
    EXPECT_FALSE(ParseShellCommand(text).is_plain_pipeline) << text;
  }
}

TEST(ShellCommandTest, ListHasAllItsPrograms) {
  EXPECT_EQ(ParseShellCommand("a && (b -j c) > d; e").programs,
            (Programs{{"a"}, {"b", "-j", "c"}, {"e"}}));
}

}  // namespace
}  // namespace flockfork
