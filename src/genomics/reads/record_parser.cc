#include "genomics/reads/record_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "genomics/reads/input_format.h"
#include "genomics/reads/sam_header_line.h"

namespace flockfork {
namespace {

constexpr char kFastqMarker = '@';
constexpr char kFastaMarker = '>';

void AppendText(std::string* text, std::string_view part, std::string_view suffix = "") {
  if (text != nullptr) text->append(part).append(suffix);
}

std::string_view StripTrailingSpace(std::string_view line) {
  while (!line.empty() && absl::ascii_isspace(line.back())) line.remove_suffix(1);
  return line;
}

std::string QuoteLineStart(std::string_view line) {
  constexpr size_t kQuotedBytes = 24;
  return absl::StrCat("\"", absl::CHexEscape(std::string(line.substr(0, kQuotedBytes))), "\"");
}

}  // namespace

// Returns the first line that is not blank, without consuming it.
std::optional<std::string_view> RecordParser::SkipBlankLines() {
  std::optional<std::string_view> line;
  while ((line = lines_.PeekLine()).has_value() && StripTrailingSpace(*line).empty()) {
    lines_.ConsumeLine();
  }
  return line;
}

// After the first record, such a line can be a quality line of a corrupt record. A line with CR can
// hold the whole file.
void RecordParser::SkipLeadingComments() {
  std::optional<std::string_view> line;
  while ((line = SkipBlankLines()).has_value() &&
         (line->starts_with('#') || line->starts_with(';')) &&
         line->find('\r') == std::string_view::npos) {
    lines_.ConsumeLine();
  }
}

absl::StatusOr<bool> RecordParser::FindRecord() {
  if (is_file_start_ && header_marker_ == '\0') SkipLeadingComments();
  const std::optional<std::string_view> line = SkipBlankLines();
  if (!lines_.GetStatus().ok()) return MakeRecordError("");
  if (!line.has_value()) {
    FF_RETURN_IF_ERROR(CheckFileEnd());
    return false;
  }

  header_ = *line;
  if (header_marker_ == '\0') {
    if (is_file_start_) FF_RETURN_IF_ERROR(CheckFirstHeader());
    header_marker_ = header_.front();
  }
  if (!header_.starts_with(header_marker_)) {
    return MakeRecordError(absl::StrFormat("expected a line that starts with '%c', but found %s",
                                           header_marker_, QuoteLineStart(header_)));
  }
  if (IsSamHeaderTag(GetTemplateName())) {
    return MakeRecordError(absl::StrCat("a SAM record of the read named ",
                                        QuoteLineStart(GetTemplateName()),
                                        " would be a header line; rename the read"));
  }
  return true;
}

// A BGZF writer ends a block where the next line does not fit. bcl2fastq writes no end marker, so
// FASTQ needs one only if its blocks are bgzip's. A FASTA record does not show its own end.
absl::Status RecordParser::CheckFileEnd() const {
  constexpr size_t kLengthMarginBytes = 280;
  if (!IsFasta() && !lines_.HasBlocksOfBgzip()) return absl::OkStatus();
  if (IsFasta() && lines_.EndsAtFrameBoundary()) {
    return MakeRecordError(absl::StrFormat(
        "the file seems truncated: it ends inside a line after exactly %d bytes of text, where a "
        "compressor ends a frame; if it is complete, decompress it",
        GetOffset()));
  }
  const size_t block_bytes = lines_.GetLastBgzfMemberBytes();
  if (block_bytes == 0) return absl::OkStatus();
  // The next line of FASTQ is a header.
  const size_t line_bytes = IsFasta() ? max_fasta_line_bytes_ : last_record_size_.header_bytes;
  const bool is_block_full = block_bytes + line_bytes + kLengthMarginBytes >= kMaxBgzipBlockBytes;
  if (!is_block_full && !(IsFasta() && lines_.EndsInsideLine())) return absl::OkStatus();
  return MakeRecordError(
      "the file seems truncated: it lacks the bgzip end-of-file marker, and ends after a full "
      "block or inside a line; if it is complete, convert it with `gzip -dc`");
}

absl::Status RecordParser::CheckFirstHeader() const {
  if (const auto cause = DescribeUnsupportedFormat(header_)) return MakeRecordError(*cause);
  if (header_.find_first_of("@>#;") == 0 && header_.find('\r') != std::string_view::npos) {
    return MakeRecordError("lines end with CR alone; convert them to LF or CRLF");
  }
  if (!header_.starts_with(kFastqMarker) && !header_.starts_with(kFastaMarker)) {
    return MakeRecordError(absl::StrCat(
        "expected FASTQ ('@') or FASTA ('>'), but the file starts with ", QuoteLineStart(header_)));
  }
  return absl::OkStatus();
}

absl::Status RecordParser::ReadRecord(std::string* text) {
  last_record_size_ = {.header_bytes = header_.size()};
  AppendText(text, header_, "\n");
  lines_.ConsumeLine();
  FF_RETURN_IF_ERROR(header_marker_ == kFastqMarker ? ReadFastqBody(text) : ReadFastaBody(text));
  ++record_index_;
  return absl::OkStatus();
}

bool RecordParser::ReadNormalizedRecord(std::string* text) {
  const std::string_view buffer = lines_.GetBufferedText();
  if (header_marker_ != kFastqMarker || !buffer.starts_with(kFastqMarker)) return false;
  std::array<std::string_view, 4> lines;
  size_t record_bytes = 0;
  for (std::string_view& line : lines) {
    const size_t line_end = buffer.find('\n', record_bytes);
    // This also excludes an empty line, which follows a line end.
    if (line_end == std::string_view::npos || buffer[line_end - 1] <= ' ') return false;
    line = {&buffer[record_bytes], line_end - record_bytes};
    record_bytes = line_end + 1;
  }
  const auto& [header, bases, separator, quality] = lines;
  if (header.starts_with("@@") || bases.front() == kFastqMarker || bases.front() == '+' ||
      separator.front() != '+' || quality.size() != bases.size()) {
    return false;
  }
  header_ = header;
  if (text != nullptr) text->append(buffer.data(), record_bytes);
  lines_.ConsumeBufferedLines(record_bytes);
  last_record_size_ = {header.size(), bases.size()};
  ++record_index_;
  return true;
}

std::string_view ParseTemplateName(std::string_view header) {
  std::string_view name = header.substr(0, header.find(' '));
  name = name.substr(0, name.find('\t'));
  const bool has_mate_suffix =
      name.size() >= 2 && name[name.size() - 2] == '/' && absl::ascii_isdigit(name.back());
  if (has_mate_suffix) name.remove_suffix(2);
  return name;
}

absl::Status RecordParser::ReadFastqBody(std::string* text) {
  size_t base_count = 0;
  size_t sequence_line_count = 0;
  std::optional<std::string_view> line;
  for (; (line = lines_.PeekLine()).has_value() && !line->starts_with('+'); lines_.ConsumeLine()) {
    if (line->starts_with(kFastqMarker)) return MakeRecordError("the '+' line is missing");
    const std::string_view bases = StripTrailingSpace(*line);
    AppendText(text, bases);
    base_count += bases.size();
    ++sequence_line_count;
  }
  if (!line.has_value()) return MakeRecordError("the file is truncated before the '+' line");
  AppendText(text, "\n");
  AppendText(text, *line, "\n");
  lines_.ConsumeLine();
  last_record_size_.base_count = base_count;
  return ReadQuality(base_count, sequence_line_count, text);
}

// A quality line can start with '@' or '+', and can be wrapped differently from the bases, so only
// the length delimits the values. Too few of them would therefore absorb lines of the next record.
absl::Status RecordParser::ReadQuality(size_t base_count, size_t sequence_line_count,
                                       std::string* text) {
  const auto make_count_error = [&](size_t count, const char* prefix = "") {
    return MakeRecordError(
        absl::StrFormat("%s%d bases but %d quality values", prefix, base_count, count));
  };
  size_t quality_count = 0;
  std::optional<size_t> count_before_header;  // Before the last line that could be a header.
  size_t first_line_bytes = 0;
  bool has_equal_line_lengths = true;
  for (size_t line_index = 0; quality_count < base_count; ++line_index) {
    const std::optional<std::string_view> line = lines_.PeekLine();
    if (!line.has_value()) return make_count_error(quality_count, "the file is truncated: ");
    // Lines of the form "@...", "...", "+" are a record, unless wrapping explains them.
    if (count_before_header.has_value() && line->starts_with('+') &&
        line_index >= sequence_line_count && !has_equal_line_lengths) {
      return make_count_error(*count_before_header);
    }
    if (line->starts_with(kFastqMarker)) count_before_header = quality_count;
    const std::string_view values = StripTrailingSpace(*line);
    if (line_index == 0) first_line_bytes = values.size();
    has_equal_line_lengths &= values.size() == first_line_bytes;
    AppendText(text, values);
    quality_count += values.size();
    lines_.ConsumeLine();
  }
  AppendText(text, "\n");
  if (count_before_header.has_value() && *count_before_header > 0) {
    const bool is_at_record_start = SkipBlankLines().value_or("@").starts_with(kFastqMarker);
    if (!is_at_record_start) return make_count_error(*count_before_header);
  }
  return quality_count == base_count ? absl::OkStatus() : make_count_error(quality_count);
}

absl::Status RecordParser::ReadFastaBody(std::string* text) {
  max_fasta_line_bytes_ = std::max(max_fasta_line_bytes_, last_record_size_.header_bytes);
  std::optional<std::string_view> line;
  bool has_sequence_line = false;
  for (; (line = lines_.PeekLine()).has_value() && !line->starts_with(kFastaMarker);
       lines_.ConsumeLine()) {
    if (line->starts_with(kFastqMarker)) return MakeRecordError("a FASTQ header in a FASTA file");
    const std::string_view bases = StripTrailingSpace(*line);
    if (!bases.empty()) AppendText(text, bases, "\n");
    last_record_size_.base_count += bases.size();
    max_fasta_line_bytes_ = std::max(max_fasta_line_bytes_, line->size());
    has_sequence_line = true;
  }
  // That line is the sequence of a read without bases, and hisat2 copies it.
  if (has_sequence_line && last_record_size_.base_count == 0) AppendText(text, "\n");
  if (!line.has_value()) FF_RETURN_IF_ERROR(CheckFileEnd());
  return lines_.GetStatus().ok() ? absl::OkStatus() : MakeRecordError("");
}

// An error of the line scanner takes precedence over `cause`, which is then only its symptom.
absl::Status RecordParser::MakeRecordError(absl::string_view cause) const {
  return AddRecordContext(lines_.GetStatus().ok() ? absl::DataLossError(cause) : lines_.GetStatus(),
                          path_, record_index_);
}

}  // namespace flockfork
