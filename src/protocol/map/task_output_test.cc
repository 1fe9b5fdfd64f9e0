#include "protocol/map/task_output.h"

#include <random>

#include "base/test_support.h"

namespace flockfork {
namespace {

TEST(TaskOutputTest, ReusedEncoderPreservesTextAndRemovals) {
  const std::vector<Removal> removals{{7, "/tmp/\xff"}, {9, ""}};
  TaskOutputEncoder encoder;
  for (const size_t text_bytes : {0, 3'000'000, 10}) {
    std::string text(text_bytes, '\0');
    std::ranges::generate(text, std::minstd_rand(text_bytes));
    encoder.AppendText("the output of a cancelled run");
    encoder.StartOutput();
    encoder.AppendText(text.substr(0, text_bytes / 3));
    encoder.AppendText(text.substr(text_bytes / 3));
    const absl::StatusOr<TaskOutput> output =
        ParseTaskOutput(encoder.FinishOutput({.removals = removals}));
    ASSERT_OK(output.status());
    std::string decoded_text(output->text_bytes, '\0');
    ASSERT_OK(DecompressText(*output, decoded_text));
    EXPECT_EQ(decoded_text, text);
    EXPECT_EQ(output->removals, removals);
  }
}

TEST(TaskOutputTest, RejectsTruncatedOutput) {
  TaskOutputEncoder encoder;
  encoder.AppendText("text");
  const std::string_view bytes = encoder.FinishOutput({});
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(ParseTaskOutput(bytes.substr(0, size)).ok()) << size;
  }
}

}  // namespace
}  // namespace flockfork
