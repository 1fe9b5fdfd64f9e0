#include "genomics/alignments/task_header.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

#include "genomics/reads/sam_header_line.h"

namespace flockfork {
namespace {

constexpr size_t kMaxQuotedBytes = 120;

struct HeaderLines {
  std::vector<std::string> references;
  std::vector<std::string> read_groups;  // Without the date.
  std::vector<absl::string_view> other_lines;
};

HeaderLines SplitHeader(absl::string_view header) {
  HeaderLines lines;
  for (const absl::string_view line : absl::StrSplit(header, '\n', absl::SkipEmpty())) {
    if (absl::StartsWith(line, "@SQ\t")) {
      lines.references.emplace_back(line);
    } else if (absl::StartsWith(line, "@RG\t")) {
      std::string& group = lines.read_groups.emplace_back(line);
      if (const size_t offset = group.find("\tDT:"); offset != std::string::npos) {
        group.erase(offset, group.find('\t', offset + 1) - offset);
      }
    } else {
      lines.other_lines.push_back(line);
    }
  }
  return lines;
}

absl::Status MakeHeaderError(absl::string_view line, const char* problem) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "the program's header depends on where the input is cut: a later header has the line "
      "\"%s\", which %s; make the program write the same header for any input",
      absl::CHexEscape(line.substr(0, kMaxQuotedBytes)), problem));
}

}  // namespace

std::string_view FindHeader(std::string_view text, std::optional<uint64_t> line_count) {
  std::string_view body = text;
  for (uint64_t index = 0; !body.empty(); ++index) {
    if (line_count ? index == *line_count : !StartsWithSamHeaderLine(body)) break;
    body.remove_prefix(std::min(body.find('\n'), body.size() - 1) + 1);
  }
  return text.substr(0, text.size() - body.size());
}

std::string_view FindTaskHeader(std::string_view text, std::string_view line_start,
                                std::optional<uint64_t> line_count) {
  std::string first_bytes(line_start.substr(0, kLineStartBytes));
  first_bytes += text.substr(0, kLineStartBytes);
  const bool continues_header = !line_count.has_value() && StartsWithSamHeaderLine(first_bytes);
  const size_t offset = continues_header ? FindHeader(text, /*line_count=*/1).size() : 0;
  return text.substr(0, offset + FindHeader(text.substr(offset), line_count).size());
}

absl::Status CheckTaskHeader(absl::string_view output_header, absl::string_view header,
                             bool needs_reference_order, bool needs_read_group_order) {
  constexpr char kMissingLine[] = "the output's header lacks";
  if (absl::StartsWith(output_header, header)) return absl::OkStatus();
  const HeaderLines output_lines = SplitHeader(output_header);
  const HeaderLines lines = SplitHeader(header);
  for (const auto field : {&HeaderLines::references, &HeaderLines::read_groups}) {
    std::vector<std::string> declarations = output_lines.*field;
    std::ranges::sort(declarations);
    for (const std::string& line : lines.*field) {
      if (!std::ranges::binary_search(declarations, line))
        return MakeHeaderError(line, kMissingLine);
    }
  }
  const auto reference = std::ranges::mismatch(lines.references, output_lines.references).in1;
  if (needs_reference_order && reference != lines.references.end()) {
    return MakeHeaderError(
        *reference, "has another index in the output's header, as only unsorted SAM permits");
  }
  const auto read_group = std::ranges::mismatch(lines.read_groups, output_lines.read_groups).in1;
  if (needs_read_group_order && read_group != lines.read_groups.end()) {
    return MakeHeaderError(*read_group,
                           "has another index in the output's header, which neither "
                           "--mark-duplicates nor CRAM output without --sort permits");
  }
  if (lines.other_lines.size() <= output_lines.other_lines.size()) return absl::OkStatus();
  return MakeHeaderError(lines.other_lines.back(), kMissingLine);
}

}  // namespace flockfork
