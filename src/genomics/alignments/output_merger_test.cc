#include "genomics/alignments/output_merger.h"

#include <gmock/gmock.h>

#include <vector>

namespace flockfork {
namespace {

absl::StatusOr<std::string> MergeOutputs(std::string_view parent_output,
                                         const std::vector<std::string>& task_outputs,
                                         std::optional<uint64_t> header_line_count = std::nullopt) {
  std::string output;
  OutputMerger merger(
      [&output](std::string_view text) {
        output += text;
        return absl::OkStatus();
      },
      header_line_count);
  FF_RETURN_IF_ERROR(merger.AppendParentOutput(parent_output));
  for (const std::string& task_output : task_outputs) {
    FF_RETURN_IF_ERROR(merger.AppendTaskOutput(task_output));
  }
  return output;
}

TEST(OutputMergerTest, WritesOneHeaderWhereverTheForkSplitsIt) {
  const std::string header = "@HD\tVN:1.5\n@SQ\tSN:a\n@PG\tID:x\n";
  for (size_t fork_offset = 0; fork_offset <= header.size(); ++fork_offset) {
    const std::string rest = header.substr(fork_offset);
    for (const auto line_count : {std::optional<uint64_t>(), std::optional<uint64_t>(3)}) {
      EXPECT_EQ(
          MergeOutputs(header.substr(0, fork_offset),
                       {rest + "r1\t0\n", rest, rest + "r2\t0\n@CO\tx\n", rest + "r\n"}, line_count)
              .value(),
          header + "r1\t0\nr2\t0\n@CO\tx\nr\n");
    }
  }
}

TEST(OutputMergerTest, RefusesHeaderWithMalformedLine) {
  for (const std::string lines :
       {"@SQ\tSN:a\n@CO lane 1\n", "@SQ\tSN:a\n@XY\tz\n", "@SQ\tSN:a\n@comment\n",
        "@HD VN:1.6\n@SQ\tSN:a\n", "@comment\n@XY\tz\n"}) {
    const std::string header = lines + "@PG\tID:x\n";
    const std::vector<std::string> outputs = {header + "r1\t0\n", header + "r2\t0\n"};
    EXPECT_THAT(MergeOutputs("", outputs).status().ToString(),
                testing::HasSubstr("--header-lines"));
    EXPECT_EQ(MergeOutputs("", outputs, 3).value(), header + "r1\t0\nr2\t0\n");
  }
}

TEST(OutputMergerTest, KeepsFastqHeaders) {
  EXPECT_EQ(MergeOutputs("", {"@a\nA\n+\nI\n", "@HD1\nC\n+\nI\n"}).value(),
            "@a\nA\n+\nI\n@HD1\nC\n+\nI\n");
}

TEST(OutputMergerTest, RefusesCompressedOutputUnlessHeaderLineCountIsGiven) {
  const std::string gzip_bytes = "\x1f\x8b\x08\x04...";
  EXPECT_THAT(MergeOutputs("", {gzip_bytes}).status().ToString(), testing::HasSubstr("BAM"));
  EXPECT_THAT(MergeOutputs(gzip_bytes, {}).status().ToString(), testing::HasSubstr("BAM"));
  EXPECT_EQ(MergeOutputs("", {gzip_bytes, gzip_bytes}, 0).value(), gzip_bytes + gzip_bytes);
}

TEST(OutputMergerTest, RefusesOutputOfBwaAln) {
  EXPECT_THAT(MergeOutputs("", {"SAI\1..."}).status().ToString(), testing::HasSubstr("SAI"));
}

TEST(OutputMergerTest, RepeatsWholeGzipPrefixThatPrecedesTheFork) {
  const std::string prefix = "\x1f\x8b\x08\n..";
  EXPECT_EQ(MergeOutputs(prefix, {"a", "b"}, 0).value(), prefix + "a" + prefix + "b");
}

TEST(OutputMergerTest, WritesPartialLineOfWrapperOnce) {
  EXPECT_EQ(MergeOutputs("a: ", {"@HD\tVN:1\nr1\n", "@HD\tVN:1\nr2\n"}).value(),
            "a: @HD\tVN:1\nr1\nr2\n");
}

TEST(OutputMergerTest, TakesHeaderFromFirstTaskWithOutput) {
  EXPECT_EQ(MergeOutputs("", {"", "names\na\n", "", "names\nb\n"}, 1).value(), "names\na\nb\n");
  EXPECT_FALSE(MergeOutputs("", {"title\n", "title\nnames\na\n"}, 2).ok());
}

TEST(OutputMergerTest, RefusesDeclarationsThatTheOutputLacks) {
  const std::string header = "@SQ\tSN:a\tLN:1\n@RG\tID:x\tDT:1\tSM:s\n@CO\t12:00\n";
  EXPECT_EQ(MergeOutputs("", {header, "@RG\tID:x\tDT:2\tSM:s\n@CO\t12:01\n"}).value(), header);
  for (const char* line : {"@SQ\tSN:b\tLN:1\n", "@SQ\tSN:a\tLN:2\n", "@RG\tID:x\tSM:t\n"}) {
    EXPECT_THAT(MergeOutputs("", {header, line}).status().ToString(), testing::HasSubstr("lacks"));
  }
}

}  // namespace
}  // namespace flockfork
