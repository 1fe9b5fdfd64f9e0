#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "map/input/line_reader.h"

namespace flockfork {

// Reads and validates FASTQ or FASTA records. Errors name the file and the record, counted from 1.
// Not thread-safe.
class RecordReader {
 public:
  // `start` is the position of record `record_index`, or the default for the start of the file.
  RecordReader(std::string path, RawReader read_raw, const InputPosition& start = {},
               uint64_t record_index = 0);

  // Skips blank lines, and returns whether another record follows.
  absl::StatusOr<bool> FindRecord();

  // Consumes the record that FindRecord found. If `text` is not null, appends the record in the
  // form that every aligner accepts: LF line ends, no blank lines, and four lines for FASTQ. Bases
  // and quality values lose trailing white space, and the header keeps it.
  absl::Status ReadRecord(std::string* text);

  // Returns the name of the record that FindRecord found, without a suffix such as "/1".
  std::string_view GetTemplateName() const;

  // After FindRecord, the lines' position is that of the record found, or the end of the file.
  const LineReader& GetLines() const { return lines_; }
  uint64_t GetRecordIndex() const { return record_index_; }
  const std::string& GetPath() const { return path_; }

 private:
  std::optional<std::string_view> SkipBlankLines();
  absl::Status ReadFastqBody(std::string* text);
  absl::Status ReadQuality(size_t base_count, size_t sequence_line_count, std::string* text);
  absl::Status ReadFastaBody(std::string* text);
  absl::Status MakeRecordError(absl::string_view cause) const;

  std::string path_;
  LineReader lines_;
  uint64_t record_index_;
  char header_marker_ = '\0';  // '@' or '>', as in the first record read.
  std::string_view header_;
};

}  // namespace flockfork
