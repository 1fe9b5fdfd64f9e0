#include "map/input/record_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "map/input/input_format.h"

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

RecordReader::RecordReader(std::string path, RawReader read_raw, const InputPosition& start,
                           uint64_t record_index)
    : path_(std::move(path)), lines_(std::move(read_raw), start), record_index_(record_index) {}

// Returns the first line that is not blank, without consuming it.
std::optional<std::string_view> RecordReader::SkipBlankLines() {
  std::optional<std::string_view> line;
  while ((line = lines_.PeekLine()).has_value() && StripTrailingSpace(*line).empty()) {
    lines_.ConsumeLine();
  }
  return line;
}

absl::StatusOr<bool> RecordReader::FindRecord() {
  const std::optional<std::string_view> line = SkipBlankLines();
  if (!lines_.GetStatus().ok()) return MakeRecordError("");
  if (!line.has_value()) return false;

  header_ = *line;
  if (header_marker_ == '\0') {
    if (const auto cause = DescribeUnsupportedFormat(header_)) return MakeRecordError(*cause);
    if (!header_.starts_with(kFastqMarker) && !header_.starts_with(kFastaMarker)) {
      return MakeRecordError(absl::StrCat(
          "expected FASTQ ('@') or FASTA ('>'), plain or gzip, but the file starts with ",
          QuoteLineStart(header_)));
    }
    if (header_.find('\r') != std::string_view::npos) {
      return MakeRecordError("lines end with CR alone; convert them to LF or CRLF");
    }
    header_marker_ = header_.front();
  }
  if (!header_.starts_with(header_marker_)) {
    return MakeRecordError(absl::StrFormat("expected a line that starts with '%c', but found %s",
                                           header_marker_, QuoteLineStart(header_)));
  }
  return true;
}

absl::Status RecordReader::ReadRecord(std::string* text) {
  AppendText(text, header_, "\n");
  lines_.ConsumeLine();
  FF_RETURN_IF_ERROR(header_marker_ == kFastqMarker ? ReadFastqBody(text) : ReadFastaBody(text));
  ++record_index_;
  return absl::OkStatus();
}

std::string_view RecordReader::GetTemplateName() const {
  std::string_view name = header_.substr(1);
  name = name.substr(0, name.find(' '));
  name = name.substr(0, name.find('\t'));
  const bool has_mate_suffix =
      name.size() >= 2 && name[name.size() - 2] == '/' && absl::ascii_isdigit(name.back());
  if (has_mate_suffix) name.remove_suffix(2);
  return name;
}

absl::Status RecordReader::ReadFastqBody(std::string* text) {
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
  return ReadQuality(base_count, sequence_line_count, text);
}

// A quality line can start with '@' or '+', and can be wrapped differently from the bases, so only
// the length delimits the values. Too few of them would therefore absorb lines of the next record.
absl::Status RecordReader::ReadQuality(size_t base_count, size_t sequence_line_count,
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

absl::Status RecordReader::ReadFastaBody(std::string* text) {
  std::optional<std::string_view> line;
  for (; (line = lines_.PeekLine()).has_value() && !line->starts_with(kFastaMarker);
       lines_.ConsumeLine()) {
    if (line->starts_with(kFastqMarker)) return MakeRecordError("a FASTQ header in a FASTA file");
    const std::string_view bases = StripTrailingSpace(*line);
    if (!bases.empty()) AppendText(text, bases, "\n");
  }
  // Unlike a FASTQ record, a FASTA record does not show whether it is complete.
  if (!line.has_value() && lines_.MayBeTruncated()) {
    return MakeRecordError(
        "the file seems truncated: it lacks the bgzip end-of-file marker, and ends after a full "
        "block or inside a line; if it is complete, convert it with `gzip -dc`");
  }
  return lines_.GetStatus().ok() ? absl::OkStatus() : MakeRecordError("");
}

// An error of the line reader takes precedence over `cause`, which is then only its symptom.
absl::Status RecordReader::MakeRecordError(absl::string_view cause) const {
  return AddContext(lines_.GetStatus().ok() ? absl::DataLossError(cause) : lines_.GetStatus(),
                    absl::StrFormat("%s: record %d", path_, record_index_ + 1));
}

}  // namespace flockfork
