#include "map/checks/input_sample.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "genomics/reads/testing/test_cutter.h"

namespace flockfork {
namespace {

class InputSampleTest : public CutterTest {
 protected:
  // Returns a sample without inputs if `text` cannot be cut.
  InputSample SampleText(const std::string& text) {
    const auto cutter = OpenCutter({CreateFile(text)}).value();
    return ReadInputSample(*cutter, /*size_factor=*/1, {}).value().value_or(InputSample{});
  }
};

std::string GenerateRecords(int record_count, size_t base_count) {
  std::string text;
  for (int index = 0; index < record_count; ++index) {
    absl::StrAppend(&text, ">r", index, "\n", std::string(base_count, 'A'), "\n");
  }
  return text;
}

TEST_F(InputSampleTest, IsAbsentIfTheInputCannotBeCut) {
  for (const char* text : {"", ">a\nA\n", ">a\nA\n>b\nC\n", ">a\nA\n>a\nC\n>a\nG\n"}) {
    EXPECT_THAT(SampleText(text).first_part, testing::IsEmpty()) << text;
  }
}

TEST_F(InputSampleTest, KeepsMatesTogetherAndRenamesDuplicates) {
  const InputSample sample = SampleText(">a/1 x\nA\n>a/2\nC\n>b/1\nG\n>b/2\nT\n");
  EXPECT_EQ(sample.first_part, InputTexts{">a/1 x\nA\n>a/2\nC\n"});
  EXPECT_EQ(sample.second_part, InputTexts{">b/1\nG\n>b/2\nT\n"});
  EXPECT_EQ(sample.duplicates, InputTexts{">a9071/1 x\nA\n>a9071/2\nC\n"});
}

TEST_F(InputSampleTest, DuplicatesKeepNamesIfTheInputRepeatsNames) {
  const InputSample sample = SampleText(">a\nA\n>b\nC\n>a\nG\n");
  EXPECT_EQ(sample.duplicates, InputTexts{">a\nA\n>b\nC\n"});
}

TEST_F(InputSampleTest, IsBoundedAndNotCutAtARoundNumber) {
  const InputSample sample = SampleText(GenerateRecords(10'000, 10));
  EXPECT_EQ(std::ranges::count(sample.first_part.at(0), '>'), 1486);
  EXPECT_EQ(std::ranges::count(sample.second_part.at(0), '>'), 1514);
}

TEST_F(InputSampleTest, ShortensLongRecords) {
  const InputSample sample = SampleText(GenerateRecords(6, 2'000'000));
  EXPECT_EQ(sample.first_part.at(0) + sample.second_part.at(0), GenerateRecords(4, 256 << 10));
}

}  // namespace
}  // namespace flockfork
