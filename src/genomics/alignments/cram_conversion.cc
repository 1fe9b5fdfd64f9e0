#include "genomics/alignments/cram_conversion.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/sort_format.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// `tag` includes its colon.
std::string GetHeaderField(const std::vector<std::string>& fields, std::string_view tag) {
  for (const std::string& field : fields) {
    if (field.starts_with(tag)) return field.substr(tag.size());
  }
  return "";
}

EncodingRequest MakeRequest(EncodingRequest::CramStep step) {
  EncodingRequest request;
  request.set_cram_step(step);
  return request;
}

}  // namespace

absl::StatusOr<CramPart> ConvertToCram(UniqueFd bam_records, proto::CramInput input,
                                       ReferenceCache& reference, const StorageAccess& access) {
  FF_ASSIGN_OR_RETURN(const std::vector<int> reference_fds,
                      reference.LoadSpans(*input.mutable_spans(), access));
  EncodingRequest request = MakeRequest(EncodingRequest::WRITE_CONTAINERS);
  *request.mutable_cram_input() = std::move(input);
  proto::EncodingSummary summary;
  FF_ASSIGN_OR_RETURN(std::string containers,
                      RunEncoder(request, std::move(bam_records), &summary, reference_fds));
  return CramPart{std::move(containers), summary.range().index_entries()};
}

absl::StatusOr<std::string> PrintBamHeader(std::string_view bam) {
  return RunEncoder(MakeRequest(EncodingRequest::PRINT_HEADER), bam);
}

absl::StatusOr<CramHeader> ConvertHeaderToCram(std::string_view bam, const ReferenceLayout& layout,
                                               std::span<const std::string> md5_sums,
                                               const std::string& reference_path) {
  FF_ASSIGN_OR_RETURN(const std::string text, PrintBamHeader(bam));
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  CramHeader header;
  for (std::string& line : lines) {
    if (line.starts_with("@RG\t")) header.fields.add_read_group_lines(line);
    if (!line.starts_with("@SQ\t")) continue;
    std::vector<std::string> fields = absl::StrSplit(line, '\t');
    const std::string name = GetHeaderField(fields, "SN:");
    proto::ReferenceSpan& span = *header.fields.add_spans();
    span.set_name(name);
    span.set_sequence_length(ParseNumber(GetHeaderField(fields, "LN:")));
    FF_ASSIGN_OR_RETURN(const size_t index, layout.FindSequence(name, span.sequence_length()));
    if (const std::string md5_sum = GetHeaderField(fields, "M5:"); md5_sum.empty()) {
      fields.push_back("M5:" + md5_sums[index]);
    } else if (!absl::EqualsIgnoreCase(md5_sum, md5_sums[index])) {
      return layout.MakeMismatchError(absl::StrFormat("its sequence %s has the MD5 sum %s, not %s",
                                                      name, md5_sums[index], md5_sum));
    }
    if (!reference_path.empty() && reference_path.find_first_of("\t\r\n") == std::string::npos) {
      std::erase(fields, "UR:" + GetHeaderField(fields, "UR:"));
      fields.push_back("UR:" + reference_path);
    }
    line = absl::StrJoin(fields, "\t");
  }
  FF_ASSIGN_OR_RETURN(header.bytes, RunEncoder(MakeRequest(EncodingRequest::WRITE_HEADER),
                                               absl::StrJoin(lines, "\n")));
  return header;
}

void CramIndex::AddRange(std::string_view index_entries, uint64_t range_bytes) {
  while (!index_entries.empty()) {
    auto entry = TakeValue<CramIndexEntry>(index_entries);
    entry[kContainerOffsetColumn] += static_cast<int64_t>(cram_bytes_);
    absl::StrAppend(&text_, absl::StrJoin(entry, "\t"), "\n");
  }
  cram_bytes_ += range_bytes;
}

// htslib reads only the first gzip member of an index.
std::string CramIndex::FinishIndex() const {
  std::string member(2 * text_.size() + ISAL_DEF_MAX_HDR_SIZE, '\0');
  std::vector<uint8_t> level_buffer(ISAL_DEF_LVL1_DEFAULT);
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  stream->level = 1;
  stream->level_buf = level_buffer.data();
  stream->level_buf_size = level_buffer.size();
  stream->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(text_.data()));
  stream->avail_in = text_.size();
  stream->next_out = reinterpret_cast<uint8_t*>(member.data());
  stream->avail_out = member.size();
  FF_CHECK(isal_deflate_stateless(stream.get()) == COMP_OK);
  member.resize(stream->total_out);
  return member;
}

}  // namespace flockfork
