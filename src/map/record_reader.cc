#include "map/record_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

namespace flockfork {
namespace {

constexpr char kFastqMarker = '@';
constexpr char kFastaMarker = '>';

void AppendText(std::string* text, std::string_view part, std::string_view suffix = "") {
  if (text != nullptr) text->append(part).append(suffix);
}

std::string QuoteLineStart(std::string_view line) {
  constexpr size_t kQuotedBytes = 24;
  return absl::StrCat("\"", absl::CHexEscape(std::string(line.substr(0, kQuotedBytes))), "\"");
}

}  // namespace

RecordReader::RecordReader(std::string path, RawReader read_raw, const InputPosition& start,
                           uint64_t record_index)
    : path_(std::move(path)), lines_(std::move(read_raw), start), record_index_(record_index) {}

absl::StatusOr<bool> RecordReader::FindRecord() {
  std::optional<std::string_view> line;
  while ((line = lines_.PeekLine()).has_value() && line->empty()) lines_.ConsumeLine();
  if (!lines_.GetStatus().ok()) return MakeRecordError("");
  if (!line.has_value()) return false;

  header_ = *line;
  if (header_marker_ == '\0') {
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
    AppendText(text, *line);
    base_count += line->size();
    ++sequence_line_count;
  }
  if (!line.has_value()) return MakeRecordError("the file is truncated before the '+' line");
  AppendText(text, "\n");
  AppendText(text, *line, "\n");
  lines_.ConsumeLine();

  // A quality line can start with '@' or '+', so only the length delimits it. The limit on lines
  // keeps a short quality line from absorbing the next header.
  size_t quality_count = 0;
  for (size_t line_index = 0; line_index < sequence_line_count && quality_count < base_count &&
                              (line = lines_.PeekLine()).has_value();
       ++line_index) {
    AppendText(text, *line);
    quality_count += line->size();
    lines_.ConsumeLine();
  }
  AppendText(text, "\n");
  if (quality_count == base_count) return absl::OkStatus();
  const bool is_truncated = quality_count < base_count && !lines_.PeekLine().has_value();
  return MakeRecordError(absl::StrFormat("%s%d bases but %d quality values",
                                         is_truncated ? "the file is truncated: " : "", base_count,
                                         quality_count));
}

absl::Status RecordReader::ReadFastaBody(std::string* text) {
  std::optional<std::string_view> line;
  for (; (line = lines_.PeekLine()).has_value() && !line->starts_with(kFastaMarker);
       lines_.ConsumeLine()) {
    if (line->starts_with(kFastqMarker)) return MakeRecordError("a FASTQ header in a FASTA file");
    if (!line->empty()) AppendText(text, *line, "\n");
  }
  return lines_.GetStatus().ok() ? absl::OkStatus() : MakeRecordError("");
}

// An error of the line reader takes precedence over `cause`, which is then only its symptom.
absl::Status RecordReader::MakeRecordError(absl::string_view cause) const {
  return AddContext(lines_.GetStatus().ok() ? absl::DataLossError(cause) : lines_.GetStatus(),
                    absl::StrFormat("%s: record %d", path_, record_index_ + 1));
}

}  // namespace flockfork
