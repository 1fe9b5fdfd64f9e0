#include "map/record_reader.h"

#include <gmock/gmock.h>

#include "map/test_input.h"

namespace flockfork {
namespace {

// Returns the normalized text, or the error message.
std::string NormalizeFile(const std::string& bytes) {
  RecordReader reader("reads", test_input::CreateStringReader(bytes));
  std::string text;
  while (true) {
    const absl::StatusOr<bool> has_record = reader.FindRecord();
    if (has_record.ok() && !*has_record) return text;
    const absl::Status status = has_record.ok() ? reader.ReadRecord(&text) : has_record.status();
    if (!status.ok()) return std::string(status.message());
  }
}

TEST(RecordReaderTest, NormalizesFastq) {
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

TEST(RecordReaderTest, NormalizesFasta) {
  EXPECT_EQ(NormalizeFile(">a\r\nAC\r\ngt\r\n\r\n>b\r\n>c\r\nT"), ">a\nAC\ngt\n>b\n>c\nT\n");
}

TEST(RecordReaderTest, KeepsEmptyReads) {
  EXPECT_EQ(NormalizeFile("@a\n\n+\n\n@b\n\n+\n\n"), "@a\n\n+\n\n@b\n\n+\n\n");
}

TEST(RecordReaderTest, AcceptsFilesWithoutRecords) {
  EXPECT_EQ(NormalizeFile(""), "");
  EXPECT_EQ(NormalizeFile("\xef\xbb\xbf"), "");
  EXPECT_EQ(NormalizeFile(test_input::CompressMember("")), "");
}

TEST(RecordReaderTest, JoinsLinesThatAreLongerThanABlock) {
  const std::string text = ">a\n" + std::string(3 * kRawBlockBytes, 'A') + "\n>b\nC\n";
  EXPECT_TRUE(NormalizeFile(text) == text);
}

TEST(RecordReaderTest, NamesFileAndRecordOfMalformedInput) {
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
  EXPECT_EQ(NormalizeFile("BZh9"),
            "reads: record 1: expected FASTQ ('@') or FASTA ('>'), plain or gzip, but the file "
            "starts with \"BZh9\"");
}

TEST(RecordReaderTest, NamesRecordAtWhichGzipIsTruncated) {
  const std::string bytes = test_input::CompressMember(">a\nAC\n>b\nGT\n>c\nA");
  EXPECT_EQ(NormalizeFile(bytes.substr(0, bytes.size() - 4)),
            "reads: record 3: the file is truncated: the gzip stream ends unexpectedly");
}

}  // namespace
}  // namespace flockfork
