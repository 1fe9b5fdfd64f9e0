#include "genomics/collation/read_runs.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <span>

#include "genomics/alignments/tagged_reads.h"

namespace flockfork {
namespace {

constexpr size_t kBlockBytes = 16 << 10;
constexpr size_t kMaxRangeBytes = size_t{1} << 30;
constexpr std::string_view kReadGroupPrefix = "\tRG:Z:";

// Keys are even and their samples are odd, so no range ends between the reads of one name. The
// output depends on this function, so a change to it belongs in the changelog.
SortKey ComputeNameKey(std::string_view name) {
  return crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(name.data()), name.size()) >> 2 << 1;
}

KeyedRead TakeRead(std::string_view& fastq) {
  const std::string_view header = fastq.substr(0, fastq.find('\n'));
  size_t line_end = header.size();
  for (int index = 1; index < 4; ++index) line_end = fastq.find('\n', line_end + 1);
  KeyedRead read{.name = header.substr(1, header.find('\t') - 1),
                 .text = TakePrefix(fastq, line_end + 1)};
  if (read.name.ends_with("/1") || read.name.ends_with("/2")) {
    read.mate_number = read.name.back() - '0';
    read.name.remove_suffix(2);
  }
  read.key = ComputeNameKey(read.name);
  read.read_group = header.substr(std::min(header.find(kReadGroupPrefix), header.size()));
  read.read_group = read.read_group.substr(0, read.read_group.find('\t', 1));
  return read;
}

// Omits the tags of the earlier alignment, and makes RG the last tag, as it is after CRAM.
void NormalizeTags(const KeyedRead& read, std::string& text) {
  const size_t header_bytes = read.text.find('\n');
  std::string_view fields = read.text.substr(0, header_bytes);
  text = TakePrefix(fields, fields.find('\t'));
  const size_t name_bytes = text.size();
  while (!fields.empty()) {
    const std::string_view tag = TakePrefix(fields, fields.find('\t', 1));
    if (!tag.starts_with(kReadGroupPrefix) && !DescribesAlignment(tag.substr(1))) text += tag;
  }
  text += read.read_group;
  if (text.size() == name_bytes + kTagMarker.size()) text.resize(name_bytes);
  text += read.text.substr(header_bytes);
}

void AppendWithPlaceholder(const KeyedRead& read, std::array<std::string, 2>& texts) {
  const bool is_second_mate = read.mate_number == 2;
  const std::string_view header = read.text.substr(0, read.text.find('\n'));
  texts[is_second_mate ? 1 : 0]
      .append(header)
      .append(header.find(kTagMarker) == std::string_view::npos ? kTagMarker : "")
      .append("\t")
      .append(kLoneReadTag)
      .append(read.text.substr(header.size()));
  texts[is_second_mate ? 0 : 1]
      .append("@")
      .append(read.name)
      .append(is_second_mate ? "/1" : "/2")
      .append(kTagMarker)
      .append("\t")
      .append(kPlaceholderTag)
      .append("\nN\n+\n#\n");
}

// `reads` are sorted, and have one name and read group.
absl::Status AppendTemplate(std::span<const KeyedRead> reads, bool splits_mates,
                            std::array<std::string, 2>& texts) {
  const auto find_mates = [reads](int mate_number) {
    return std::span(std::ranges::lower_bound(reads, mate_number, {}, &KeyedRead::mate_number),
                     std::ranges::upper_bound(reads, mate_number, {}, &KeyedRead::mate_number));
  };
  const std::span first_mates = find_mates(1);
  const std::span second_mates = find_mates(2);
  const size_t pair_count = std::min(first_mates.size(), second_mates.size());
  if (pair_count > 0 &&
      (first_mates.front() != first_mates.back() || second_mates.front() != second_mates.back())) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "different pairs of one read group have the name %s, so their mates are ambiguous; give "
        "them distinct names or read groups",
        std::string(reads[0].name)));
  }
  for (size_t index = 0; index < pair_count; ++index) {
    texts[0] += first_mates[index].text;
    texts[splits_mates ? 1 : 0] += second_mates[index].text;
  }
  for (const std::span single_reads :
       {find_mates(0), first_mates.subspan(pair_count), second_mates.subspan(pair_count)}) {
    for (const KeyedRead& read : single_reads) {
      if (splits_mates) {
        AppendWithPlaceholder(read, texts);
      } else {
        texts[1] += read.text;
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::RunSummary> WriteReadRuns(std::string_view fastq, int fd) {
  proto::RunSummary summary;
  std::string text;
  for (uint64_t file_bytes = 0; !fastq.empty();) {
    std::vector<KeyedRead> reads;
    for (size_t run_bytes = 0; !fastq.empty() && run_bytes < kMaxRunBytes;) {
      run_bytes += reads.emplace_back(TakeRead(fastq)).text.size();
      summary.set_checksum(summary.checksum() + reads.back().key);
    }
    std::ranges::sort(reads, {}, &KeyedRead::key);
    RunBuilder run({.block_bytes = kBlockBytes}, summary);
    for (const KeyedRead& read : reads) {
      NormalizeTags(read, text);
      run.AddEntry(read.key, text);
    }
    FF_RETURN_IF_ERROR(run.WriteRun(fd, file_bytes));
  }
  for (SortKey& sample : *summary.mutable_samples()) sample |= 1;
  return summary;
}

bool RangeCollator::AddSlice(const RunSlice& slice, std::string_view frames) {
  std::string& text = texts_.emplace_back();
  for (std::string block; !frames.empty() && text_bytes_ <= kMaxRangeBytes;) {
    if (!decoder_.TakeBlock(frames, block)) return false;
    for (std::string_view fastq = block; !fastq.empty();) {
      const KeyedRead read = TakeRead(fastq);
      if (read.key >= slice.begin_key && read.key < slice.end_key) text += read.text;
    }
  }
  text_bytes_ += text.size();
  for (std::string_view fastq = text; !fastq.empty();) reads_.push_back(TakeRead(fastq));
  return true;
}

uint64_t RangeCollator::ComputeChecksum() const {
  uint64_t checksum = 0;
  for (const KeyedRead& read : reads_) checksum += read.key;
  return checksum;
}

absl::StatusOr<std::array<std::string, 2>> RangeCollator::CollateReads(bool splits_mates) {
  std::ranges::sort(reads_);
  if (text_bytes_ > kMaxRangeBytes) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the reads named %s exceed the limit of %d MiB for one range; give them distinct names",
        std::string(reads_[reads_.size() / 2].name), kMaxRangeBytes >> 20));
  }
  std::array<std::string, 2> texts;
  for (std::string& text : texts) text.reserve(text_bytes_);
  for (auto begin = reads_.begin(); begin != reads_.end();) {
    const auto end = std::find_if(begin, reads_.end(), [begin](const KeyedRead& read) {
      return read.name != begin->name || read.read_group != begin->read_group;
    });
    FF_RETURN_IF_ERROR(AppendTemplate({begin, end}, splits_mates, texts));
    begin = end;
  }
  return texts;
}

}  // namespace flockfork
