#include "genomics/alignments/read_extraction.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "genomics/compression/gzip_codec.h"
#include "genomics/reads/sam_header_line.h"

namespace flockfork {
namespace {

// A gzip file without a member is invalid.
std::string CompressReads(const std::string& reads) {
  using std::string_literals::operator""s;
  return reads.empty() ? "\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0"s
                       : CompressWithGzip(reads);
}

}  // namespace

absl::StatusOr<ExtractedReads> ExtractReads(const proto::ReadExtraction& extraction,
                                            absl::string_view task_output) {
  const auto& files = extraction.files();
  ExtractedReads result;
  std::vector<std::string> escaped_reads(files.size());
  // hisat2 writes an empty line for a FASTQ read without bases.
  const std::vector<absl::string_view> lines =
      absl::StrSplit(absl::StripSuffix(task_output, "\n"), '\n');
  for (size_t line_index = 0; line_index < lines.size(); ++line_index) {
    const absl::string_view line = lines[line_index];
    if (line.empty()) continue;
    uint32_t flags = 0;
    if (!StartsWithSamHeaderLine({line.data(), line.size()})) {
      const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(line, '\t');
      if (!absl::SimpleAtoi(fields.second, &flags) || ++line_index == lines.size()) {
        return absl::FailedPreconditionError(
            absl::StrCat("expected a SAM record and its read, not ", line));
      }
      for (int index = 0; index < files.size(); ++index) {
        if ((flags & files[index].flag_mask()) != files[index].flags()) continue;
        absl::StrAppend(&escaped_reads[index], lines[line_index]);
      }
    }
    if (!extraction.omits_unaligned_records() || (flags & kUnalignedFlag) == 0)
      absl::StrAppend(&result.sam, line, "\n");
  }
  for (int index = 0; index < files.size(); ++index) {
    const std::string reads =
        absl::StrReplaceAll(escaped_reads[index], {{"%0A", "\n"}, {"%0D", "\r"}, {"%25", "%"}});
    result.contents_by_path[files[index].path()] +=
        files[index].is_compressed() ? CompressReads(reads) : reads;
  }
  return result;
}

}  // namespace flockfork
