#include "genomics/alignments/output_encoding.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/output_decoder.h"

namespace flockfork {
namespace {

using testing::HasSubstr;

constexpr const char* kHeader = "@SQ\tSN:chr1\tLN:99\n";

std::string FormatRecord(const char* tags = "") {
  return absl::StrCat("read\t0\tchr1\t1\t60\t5M\t*\t0\t0\tACGTA\tRG:Z:", tags, "\n");
}

absl::StatusOr<std::string> EncodeOutputs(OutputFormat format,
                                          const std::vector<std::string>& read_group_values,
                                          const std::string& parent_output,
                                          const std::vector<std::string>& outputs_by_lane) {
  FF_ASSIGN_OR_RETURN(auto groups, ParseReadGroups(read_group_values, outputs_by_lane.size()));
  OutputEncoding encoding(format, std::move(groups), std::nullopt);
  FF_RETURN_IF_ERROR(encoding.SetParentOutput(parent_output));
  std::string result;
  const auto write = [&result](std::string_view bytes) {
    result += bytes;
    return absl::OkStatus();
  };
  for (size_t index = 0; index < outputs_by_lane.size(); ++index) {
    InputTask task{.first_record_index = index, .lane_ranges = {{.lane_index = index}}};
    encoding.AddRequest(task);
    proto::TaskInput input;
    EXPECT_TRUE(input.ParseFromString(task.payload.JoinParts()));
    input.mutable_encoding()->set_parent_output(parent_output);
    proto::EncodingSummary encoded;
    FF_ASSIGN_OR_RETURN(const std::string output,
                        RunEncoder(input.encoding(), outputs_by_lane[index], &encoded));
    proto::TaskSummary summary;
    summary.set_has_text(encoded.has_output());
    FF_ASSIGN_OR_RETURN(const std::string header,
                        encoding.AddTaskHeader(index, encoded.header(), summary));
    result += header + output;
  }
  FF_RETURN_IF_ERROR(encoding.WriteTrailer(write, ""));
  return result;
}

std::string GetBamError(const std::string& text) {
  const absl::Status status = EncodeOutputs(EncodingRequest::BAM, {}, "", {text}).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
  return status.ToString();
}

TEST(OutputEncodingTest, ReplacesReadGroupsOfHeaderAndRecords) {
  const std::string header_end = "LN:99\n@RG\tID:old\n@PG\tID:p\n";
  std::string unterminated_record = FormatRecord();
  unterminated_record.pop_back();
  EXPECT_EQ(GetValue(EncodeOutputs(
                EncodingRequest::TEXT, {R"(@RG\tID:a\tSM:x y)", "@RG\tID:b", "@RG\tID:b"},
                "@SQ\tSN:chr1\t",
                {header_end + FormatRecord("\tRG:Z:old\tNM:i:0"), header_end + unterminated_record,
                 header_end + FormatRecord("\tRG:Z:old\tRG:Z:other")})),
            absl::StrCat(kHeader, "@RG\tID:a\tSM:x y\n@RG\tID:b\n@PG\tID:p\n",
                         FormatRecord("\tRG:Z:a\tNM:i:0"), FormatRecord("\tRG:Z:b"),
                         FormatRecord("\tRG:Z:b")));
}

TEST(OutputEncodingTest, BamDoesNotDependOnWhichProcessWritesTheHeader) {
  const std::string record = FormatRecord();
  EXPECT_EQ(
      GetValue(EncodeOutputs(EncodingRequest::BAM, {}, kHeader, {record, "", record})),
      GetValue(EncodeOutputs(EncodingRequest::BAM, {}, "", {kHeader + record, kHeader + record})));
}

TEST(OutputEncodingTest, LaterTasksEncodeLikeTheFirstUnderALargeHeader) {
  std::string header;
  for (int index = 0; index < 10'000; ++index)
    absl::StrAppend(&header, "@SQ\tSN:c", index, "\tLN:99\n");
  header += "@SQ\tSN:last\tLN:99\tAN:alias\n";
  std::string records;
  for (const char* location : {"c7\t5", "c9999\t0", "*\t0", "alias\t3"}) {
    for (const char* mate_location : {"=\t9", "c7\t9", "c12\t9", "c12\t0", "*\t0"}) {
      absl::StrAppend(&records, "read\t1\t", location, "\t60\t1M\t", mate_location, "\t0\tA\tI\n");
    }
  }
  const auto encode = [&header](const std::vector<std::string>& outputs) {
    return DecompressOutput(GetValue(EncodeOutputs(EncodingRequest::BAM, {}, header, outputs)));
  };
  EXPECT_TRUE(encode({records, records}) == encode({records + records}));
  EXPECT_THAT(EncodeOutputs(EncodingRequest::BAM, {}, header, {records, FormatRecord()})
                  .status()
                  .ToString(),
              HasSubstr("reference sequence \"chr1\""));
}

TEST(OutputEncodingTest, RefusesTextThatBamCannotRepresent) {
  const std::string header = kHeader;
  EXPECT_THAT(GetBamError("read\t9\t0\t9\t+\tchr1\t99\t0\t9\t9\t9\t60\n"), HasSubstr("not SAM"));
  EXPECT_THAT(GetBamError("@read\nACGT\n+\nIIII\n"), HasSubstr("not SAM: \"@read\""));
  EXPECT_THAT(GetBamError(FormatRecord()), HasSubstr("reference sequence \"chr1\""));
  EXPECT_THAT(GetBamError(header + "read\t1\tchr1\t1\t60\t1M\tchr2\t5\t0\tA\tI\n"),
              HasSubstr("reference sequence \"chr2\""));
  EXPECT_THAT(GetBamError(header + "read7\t0\tchr1\t1\t60\t2M\t*\t0\t0\tA\tI\n"),
              testing::AllOf(HasSubstr("CIGAR"), HasSubstr("read read7 to BAM")));
  EXPECT_THAT(GetBamError("@SQ\tLN:5\n"), HasSubstr("header is invalid"));
}

TEST(ReadGroupTest, RefusesInvalidValues) {
  for (const std::vector<std::string>& values :
       std::vector<std::vector<std::string>>{{"ID:a"},
                                             {"@RG ID:a"},
                                             {"@RG\tSM:a"},
                                             {"@RG\tID:"},
                                             {"@RG\tID:a\tID:b"},
                                             {"@RG\tID:a\n@CO"},
                                             {"@RG\tID:a", std::string("@RG\tID:a\tSM:b")},
                                             {"@RG\tID:a", "@RG\tID:b", "@RG\tID:c"}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(ParseReadGroups(values, /*lane_count=*/2).status()))
        << values.back();
  }
}

}  // namespace
}  // namespace flockfork
