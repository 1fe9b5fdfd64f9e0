#include "genomics/reads/record_parser.h"

#include <gmock/gmock.h>

#include "genomics/reads/lane_decoder.h"
#include "genomics/reads/testing/test_input.h"

namespace flockfork {
namespace {

using test_input::CompressBgzf;
using test_input::CompressMember;
using testing::HasSubstr;

// Returns the normalized text, or the error message.
std::string NormalizeFile(const std::string& bytes) {
  test_input::StringLane lane(bytes);
  LaneDecoder decoder(lane);
  RecordParser parser("reads", decoder);
  std::string text;
  while (true) {
    if (parser.ReadNormalizedRecord(&text)) continue;
    const absl::StatusOr<bool> has_record = parser.FindRecord();
    if (has_record.ok() && !*has_record) return text;
    const absl::Status status = has_record.ok() ? parser.ReadRecord(&text) : has_record.status();
    if (!status.ok()) return std::string(status.message());
  }
}

TEST(RecordParserTest, NormalizesFastq) {
  for (const char* bytes : {
           "@a x\nACGT\n+\n@III\n@b\nGG\n+\n+I\n",
           "@a x\nACGT\n+\n@III\n@b\nGG\n+\n+I",
           "@a x\r\nACGT\r\n+\r\n@III\r\n@b\r\nGG\r\n+\r\n+I\r\n\r\n",
           "\xef\xbb\xbf@a x\nACGT \n+\n@III\n@b\nGG\n+\n+I\n",
           "\n@a x\nACGT\n+\n@III\n\n@b\nGG\n+\n+I\n\n\n",
           "@a x\nAC\nGT\n+\n@I\nII\n@b\nGG\n+\n+I\n",
       }) {
    EXPECT_EQ(NormalizeFile(bytes), "@a x\nACGT\n+\n@III\n@b\nGG\n+\n+I\n") << bytes;
  }
}

TEST(RecordParserTest, NormalizesFasta) {
  EXPECT_EQ(NormalizeFile(">a\r\nAC\r\ngt\r\n\r\n>b\r\n>c\r\nT"), ">a\nAC\ngt\n>b\n>c\nT\n");
}

TEST(RecordParserTest, SkipsOnlyLeadingComments) {
  EXPECT_EQ(NormalizeFile("\xef\xbb\xbf# a@b >c\r\n\n;d\n>a\nAC\n"), ">a\nAC\n");
  EXPECT_EQ(NormalizeFile("#\n@a\nAC\n+\n##\n"), "@a\nAC\n+\n##\n");
  EXPECT_EQ(NormalizeFile("# no reads"), "");
  EXPECT_THAT(NormalizeFile("@a\nAC\n+\n##\n##\n"), HasSubstr("record 2: expected a line"));
  EXPECT_THAT(NormalizeFile("# a\r>a\rAC\r"), HasSubstr("CR alone"));
  EXPECT_THAT(NormalizeFile("##fileformat=VCF\nchr1\t1\n"), HasSubstr("expected FASTQ"));
}

TEST(RecordParserTest, KeepsTrailingSpaceOfHeaders) {
  EXPECT_EQ(NormalizeFile("@a x \t\r\nAC \r\n+a x \t\r\nII \r\n \r\n"),
            "@a x \t\nAC\n+a x \t\nII\n");
  EXPECT_EQ(NormalizeFile(" \n>a x \nAC \n\t\nGT\n"), ">a x \nAC\nGT\n");
}

std::string WrapText(const std::string& text, size_t line_bytes) {
  std::string lines;
  for (size_t offset = 0; offset < text.size(); offset += line_bytes) {
    lines += text.substr(offset, line_bytes) + "\n";
  }
  return lines;
}

TEST(RecordParserTest, JoinsBasesAndQualityThatAreWrappedDifferently) {
  const std::string bases = "ACGTACGTACGT";
  for (const std::string quality : {"IIIIIIIIIIII", "@@@@@@++++++", "+@+@+@+@+@+@"}) {
    const std::string expected_record = absl::StrCat("@a\n", bases, "\n+\n", quality, "\n");
    for (size_t base_width = 1; base_width <= bases.size(); ++base_width) {
      for (size_t quality_width = 1; quality_width <= bases.size(); ++quality_width) {
        const std::string record =
            "@a\n" + WrapText(bases, base_width) + "+\n" + WrapText(quality, quality_width);
        EXPECT_EQ(NormalizeFile(record + record), expected_record + expected_record) << record;
      }
    }
  }
}

TEST(RecordParserTest, ShortQualityNeverAbsorbsLaterRecords) {
  const std::string record = "@b\nACGT\n+\nIIII\n";
  for (size_t base_count = 4; base_count < 30; ++base_count) {
    EXPECT_EQ(NormalizeFile(absl::StrCat("@a\n", std::string(base_count, 'A'), "\n+\nIII\n", record,
                                         record, record)),
              absl::StrCat("reads: record 1: ", base_count, " bases but 3 quality values"));
  }
}

TEST(RecordParserTest, AcceptsCompleteRecordsInBgzfWithoutEndMarker) {
  for (const std::string& text : {test_input::GenerateFastq(1000), std::string(">a\nAC\n")}) {
    EXPECT_TRUE(NormalizeFile(CompressBgzf(text, /*has_end_marker=*/false)) == text);
  }
}

TEST(RecordParserTest, RejectsRecordThatIsCutBetweenBgzfMembers) {
  for (const std::string& text :
       {test_input::GenerateFastq(1000).substr(0, 65280), std::string(">a\nAC"),
        ">a\n" + WrapText(std::string(64200, 'A'), 60)}) {
    EXPECT_THAT(NormalizeFile(CompressBgzf(text, /*has_end_marker=*/false)),
                HasSubstr("truncated"));
  }
  EXPECT_EQ(NormalizeFile(CompressBgzf(">a\nAC")), ">a\nAC\n");
}

TEST(RecordParserTest, RefusesReadWithTheNameOfASamHeaderTag) {
  for (const char* text : {"@a\nA\n+\nI\n@@SQ/1\nA\n+\nI\n", ">@CO x\nA\n"}) {
    EXPECT_THAT(NormalizeFile(text), HasSubstr("would be a header line"));
  }
  EXPECT_EQ(NormalizeFile("@@SQL\nA\n+\nI\n"), "@@SQL\nA\n+\nI\n");
}

TEST(RecordParserTest, NamesUnsupportedFormats) {
  EXPECT_THAT(NormalizeFile(CompressMember("BZh9")), HasSubstr("compressed with bzip2"));
  EXPECT_THAT(NormalizeFile("\x04\x22\x4d\x18"), HasSubstr("`lz4 -dc`"));
  EXPECT_THAT(NormalizeFile(CompressBgzf("BAM\1")), HasSubstr("is BAM"));
  EXPECT_THAT(NormalizeFile("@HD\tVN:1.6\n"), HasSubstr("is SAM"));
  EXPECT_THAT(NormalizeFile(CompressMember(CompressMember(">a\n"))),
              HasSubstr("gzip and then again"));
}

TEST(RecordParserTest, KeepsEmptyReads) {
  EXPECT_EQ(NormalizeFile("@a\n\n+\n\n@b\n\n+\n\n"), "@a\n\n+\n\n@b\n\n+\n\n");
}

TEST(RecordParserTest, AcceptsFilesWithoutRecords) {
  EXPECT_EQ(NormalizeFile(""), "");
  EXPECT_EQ(NormalizeFile("\xef\xbb\xbf"), "");
  EXPECT_EQ(NormalizeFile(CompressMember("")), "");
}

TEST(RecordParserTest, JoinsLinesThatAreLongerThanABlock) {
  const std::string text = ">a\n" + std::string(3 * kInputBlockBytes, 'A') + "\n>b\nC\n";
  EXPECT_TRUE(NormalizeFile(text) == text);
}

TEST(RecordParserTest, NamesFileAndRecordOfMalformedInput) {
  const std::string record = "@a\nAC\n+\nII\n";
  EXPECT_EQ(NormalizeFile(record + "@b\nAC"),
            "reads: record 2: the file is truncated before the '+' line");
  EXPECT_EQ(NormalizeFile(record + "@b\nAC\n+\nI"),
            "reads: record 2: the file is truncated: 2 bases but 1 quality values");
  EXPECT_EQ(NormalizeFile("@b\nACGT\n+\nII\n" + record),
            "reads: record 1: 4 bases but 2 quality values");
  EXPECT_EQ(NormalizeFile("@b\nAC\n" + record), "reads: record 1: the '+' line is missing");
  EXPECT_EQ(NormalizeFile(record + ">b\nAC\n"),
            "reads: record 2: expected a line that starts with '@', but found \">b\"");
  EXPECT_EQ(NormalizeFile(">b\nAC\n" + record), "reads: record 1: a FASTQ header in a FASTA file");
  EXPECT_EQ(NormalizeFile(">a\rAC\r>b\rGT\r"),
            "reads: record 1: lines end with CR alone; convert them to LF or CRLF");
  EXPECT_EQ(NormalizeFile("ACGT"),
            "reads: record 1: expected FASTQ ('@') or FASTA ('>'), but the file "
            "starts with \"ACGT\"");
}

TEST(RecordParserTest, NamesRecordAtWhichGzipIsTruncated) {
  const std::string bytes = CompressMember(">a\nAC\n>b\nGT\n>c\nA");
  EXPECT_EQ(NormalizeFile(bytes.substr(0, bytes.size() - 4)),
            "reads: record 3: the file is truncated: the gzip stream ends unexpectedly");
}

TEST(RecordParserTest, RejectsCompressedFastaThatEndsInsideALineAtAFrameSize) {
  for (const size_t text_bytes : {900'000, 1 << 20}) {
    const std::string text = ">a\n" + std::string(text_bytes - 3, 'A');
    EXPECT_THAT(NormalizeFile(CompressMember(text)).substr(0, 99), HasSubstr("truncated"));
    EXPECT_TRUE(NormalizeFile(text) == text + "\n");
    EXPECT_TRUE(NormalizeFile(CompressMember(text) + CompressMember("C")) == text + "C\n");
  }
}

TEST(RecordParserTest, FullLastBlockWithoutEndMarkerIsATruncationOnlyOfFasta) {
  const std::string bases(15'000, 'A');
  for (const std::string& record : {">a\n" + bases + "\n", "@a\n" + bases + "\n+\n" + bases + "\n",
                                    std::string("@a\nA\n+\nI\n")}) {
    std::string text;
    while (text.size() + record.size() <= 65280) text += record;
    const std::string result = NormalizeFile(CompressBgzf(text, /*has_end_marker=*/false));
    EXPECT_TRUE(record[0] == '>' ? result.find("truncated") != std::string::npos : result == text);
    EXPECT_TRUE(NormalizeFile(CompressBgzf(text)) == text);
    EXPECT_TRUE(NormalizeFile(CompressBgzf(record, /*has_end_marker=*/false)) == record);
  }
}

}  // namespace
}  // namespace flockfork
