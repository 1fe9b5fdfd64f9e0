#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "genomics/reads/line_scanner.h"

namespace flockfork {

struct RecordSize {
  size_t header_bytes = 0;
  size_t base_count = 0;
};

// What a parser knows between two records. The default is the start of a file.
struct ParserState {
  uint64_t text_offset = 0;
  uint64_t record_index = 0;
  char header_marker = '\0';
  size_t max_fasta_line_bytes = 0;
  bool is_file_start = true;  // Only that is checked for the signatures of other formats.
};

inline absl::Status AddRecordContext(const absl::Status& status, const std::string& path,
                                     uint64_t record_index) {
  return AddContext(status, absl::StrFormat("%s: record %d", path, record_index + 1));
}

// Returns the first word of `header`, without a suffix such as "/1".
std::string_view ParseTemplateName(std::string_view header);

// Reads and validates FASTQ or FASTA records. Errors name the file and the record, counted from 1.
// Not thread-safe.
class RecordParser {
 public:
  RecordParser(std::string path, TextSource& source, const ParserState& state = {})
      : path_(std::move(path)),
        lines_(source, state.text_offset),
        is_file_start_(state.is_file_start),
        record_index_(state.record_index),
        header_marker_(state.header_marker),
        max_fasta_line_bytes_(state.max_fasta_line_bytes) {}

  // Skips blank lines and the comments at the start of a file, and returns whether another record
  // follows.
  absl::StatusOr<bool> FindRecord();

  // Consumes the record that FindRecord found. If `text` is not null, appends the record in the
  // form that every aligner accepts: LF line ends, four lines for FASTQ, and no blank line but for
  // an empty sequence. Bases and quality values lose trailing white space, and the header keeps it.
  absl::Status ReadRecord(std::string* text);

  // A faster FindRecord and ReadRecord for a buffered FASTQ record that already has that form.
  // Returns false, and consumes nothing, in any other case.
  bool ReadNormalizedRecord(std::string* text);

  // These two are valid after FindRecord and ReadNormalizedRecord. The header lacks its marker, and
  // the name a suffix such as "/1".
  std::string_view GetHeader() const { return header_.substr(1); }
  std::string_view GetTemplateName() const { return ParseTemplateName(GetHeader()); }

  // After FindRecord, returns the offset of the record found, or of the end of the text.
  uint64_t GetOffset() const { return lines_.GetOffset(); }
  uint64_t GetRecordIndex() const { return record_index_; }
  const RecordSize& GetLastRecordSize() const { return last_record_size_; }
  char GetHeaderMarker() const { return header_marker_; }
  bool IsFasta() const { return header_marker_ == '>'; }
  size_t GetMaxFastaLineBytes() const { return max_fasta_line_bytes_; }

  absl::Status MakeRecordError(absl::string_view cause) const;

 private:
  std::optional<std::string_view> SkipBlankLines();
  void SkipLeadingComments();
  absl::Status CheckFirstHeader() const;
  absl::Status ReadFastqBody(std::string* text);
  absl::Status ReadQuality(size_t base_count, size_t sequence_line_count, std::string* text);
  absl::Status ReadFastaBody(std::string* text);
  absl::Status CheckFileEnd() const;

  std::string path_;
  LineScanner lines_;
  bool is_file_start_;
  uint64_t record_index_;
  char header_marker_;  // '@' or '>', as in the first record.
  std::string_view header_;
  RecordSize last_record_size_;
  size_t max_fasta_line_bytes_;
};

}  // namespace flockfork
