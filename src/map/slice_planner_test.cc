#include "map/slice_planner.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "map/input/test_input.h"

namespace flockfork {
namespace {

using test_input::CompressMember;
using test_input::CreateInputFile;
using test_input::GenerateFastq;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Gt;
using testing::HasSubstr;
using testing::Lt;

struct SlicedInput {
  std::array<std::string, kMaxInputCount> joined_texts;
  std::vector<uint64_t> record_counts;
};

absl::StatusOr<SlicedInput> SliceFiles(const std::vector<std::string>& files, uint32_t slice_count,
                                       uint64_t max_counted_file_bytes = kMaxCountedFileBytes) {
  std::vector<InputFile> inputs;
  std::ranges::transform(files, std::back_inserter(inputs), CreateInputFile);
  SlicedInput result;
  const auto read_slices = [&](const std::vector<Slice>& slices) {
    result.record_counts.push_back(slices[0].record_count);
    for (size_t index = 0; index < slices.size(); ++index) {
      EXPECT_EQ(slices[index].record_count, slices[0].record_count);
      EXPECT_EQ(
          ReadSlice("reads", std::bind_front(&InputFile::ReadAt, &inputs[index]), slices[index],
                    [&](std::string_view text, uint64_t) {
                      result.joined_texts.at(index) += text;
                      return absl::OkStatus();
                    }),
          absl::OkStatus());
    }
  };
  FF_RETURN_IF_ERROR(PlanSlices(inputs, slice_count, read_slices, max_counted_file_bytes));
  return result;
}

std::vector<std::string> EncodeInEveryForm(const std::string& text) {
  return {text,
          CompressMember(text),
          test_input::CompressMembers(text, 100'003),
          test_input::CompressBgzf(text),
          CompressMember(absl::StrReplaceAll(text, {{"\n", "\r\n"}})),
          text.substr(0, text.size() - 1)};
}

TEST(SlicePlannerTest, CutsLargeMateFilesIntoSimilarSharesWithoutCounting) {
  const std::string text = GenerateFastq(20'000, "/1");
  const std::string mate_text = GenerateFastq(20'000, "/2 with a comment");
  const std::string mate_bytes = CompressMember(mate_text);
  for (const std::string& bytes : EncodeInEveryForm(text)) {
    const SlicedInput input = SliceFiles({bytes, mate_bytes}, 8, 0).value();
    EXPECT_TRUE(input.joined_texts[0] == text);
    EXPECT_TRUE(input.joined_texts[1] == mate_text);
    EXPECT_THAT(input.record_counts, Each(AllOf(Gt(2200), Lt(2800))));
  }
}

TEST(SlicePlannerTest, CutsSmallFilesIndependentlyOfTheirForm) {
  for (const std::string& bytes : EncodeInEveryForm(GenerateFastq(1000))) {
    EXPECT_THAT(SliceFiles({bytes}, 3)->record_counts, ElementsAre(334, 334, 332));
  }
}

TEST(SlicePlannerTest, SlicesTogetherReadLittleMoreThanTheFile) {
  const std::string text = GenerateFastq(40'000);
  for (const std::string& bytes : {text, CompressMember(text)}) {
    const InputFile input = CreateInputFile(bytes);
    uint64_t total_bytes = 0;
    const auto read_raw = [&](uint64_t offset, std::span<char> buffer) {
      const size_t byte_count = input.ReadAt(offset, buffer).value();
      total_bytes += byte_count;
      return byte_count;
    };
    const auto read_slice = [&](const std::vector<Slice>& slices) {
      EXPECT_EQ(ReadSlice("reads", read_raw, slices[0],
                          [](std::string_view, uint64_t) { return absl::OkStatus(); }),
                absl::OkStatus());
    };
    ASSERT_EQ(PlanSlices({&input, 1}, 4, read_slice), absl::OkStatus());
    EXPECT_THAT(total_bytes, AllOf(Gt(bytes.size()), Lt(bytes.size() * 9 / 8)));
  }
}

TEST(SlicePlannerTest, LeavesSlicesEmptyIfRecordsAreFew) {
  EXPECT_THAT(SliceFiles({GenerateFastq(3)}, 4)->record_counts, ElementsAre(2, 0, 1, 0));
  EXPECT_THAT(SliceFiles({"", ""}, 2)->record_counts, ElementsAre(0, 0));
}

TEST(SlicePlannerTest, KeepsInterleavedMatesTogether) {
  EXPECT_THAT(SliceFiles({">a/1\n>a/2\n>b 1\n>b 2\n>c.1\n>c.2\n"}, 6)->record_counts,
              ElementsAre(2, 0, 2, 0, 2, 0));
  EXPECT_THAT(SliceFiles({">single\n>a/1\n>a/2\n>b/1\n>b/2\n"}, 3)->record_counts,
              ElementsAre(3, 2, 0));
  // Runs with an index read number their mates 1 and 3.
  EXPECT_THAT(SliceFiles({">single\n>a/1\n>a/3\n>b/1\n>b/3\n"}, 3)->record_counts,
              ElementsAre(3, 2, 0));
}

TEST(SlicePlannerTest, NamesFirstRecordWithoutMate) {
  for (const auto& files : {std::vector{GenerateFastq(10), GenerateFastq(7)},
                            std::vector{GenerateFastq(7), GenerateFastq(10)}}) {
    EXPECT_THAT(SliceFiles(files, 4).status().ToString(),
                AllOf(HasSubstr("record 8: the mate is missing"), HasSubstr("after 7 records")));
  }
}

TEST(SlicePlannerTest, PublishesSlicesBeforeTheRestOfTheFileIsRead) {
  const InputFile input = CreateInputFile(GenerateFastq(20'000) + "@truncated");
  size_t published_count = 0;
  const absl::Status status = PlanSlices(
      {&input, 1}, 4, [&](const std::vector<Slice>&) { ++published_count; }, 0);
  EXPECT_THAT(status.ToString(), HasSubstr("record 20001"));
  EXPECT_EQ(published_count, 3);
}

TEST(SlicePlannerTest, SliceOfAnotherFileIsRejected) {
  const absl::Status status =
      ReadSlice("reads", test_input::CreateStringReader(">a\nACGT\n"),
                {.record_count = 1, .end_decoded_offset = 5},
                [](std::string_view, uint64_t) { return absl::OkStatus(); });
  EXPECT_THAT(status.ToString(), HasSubstr("reads differs from the file that was sliced"));
}

}  // namespace
}  // namespace flockfork
