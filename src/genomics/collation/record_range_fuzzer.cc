// Divides an edited BAM or CRAM file into two ranges. They must have the records of the whole file,
// and a guess of the second range's start must give the same bytes if it has the right position.

#include <sys/mman.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <optional>

#include "base/testing/fuzz_edits.h"
#include "base/unique_fd.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/alignments/sort_format.h"
#include "genomics/collation/record_range.h"

namespace flockfork {
namespace {

using std::string_literals::operator""s;

constexpr int kRecordCount = 4;

std::string EncodeChecksum(std::string_view bytes) {
  const auto checksum =
      static_cast<uint32_t>(crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()));
  return std::string(ViewBytes(checksum));
}

// Each BGZF block has one stored deflate block.
std::string EncodeBgzf(std::string_view content, size_t block_bytes) {
  std::string file;
  while (!content.empty()) {
    const std::string_view text = TakePrefix(content, block_bytes);
    const auto text_bytes = static_cast<uint16_t>(text.size());
    file.append(kBgzfEndMarker.substr(0, 16))
        .append(ViewBytes(static_cast<uint16_t>(text_bytes + 30)))
        .append("\1")
        .append(ViewBytes(text_bytes))
        .append(ViewBytes(static_cast<uint16_t>(~text_bytes)))
        .append(text)
        .append(EncodeChecksum(text))
        .append(ViewBytes(uint32_t{text_bytes}));
  }
  return file.append(kBgzfEndMarker);
}

std::string GenerateBam(std::string_view& input) {
  std::string content = "BAM\1\0\0\0\0\1\0\0\0\2\0\0\0c\0\x64\0\0\0"s;
  for (int index = 0; index < kRecordCount; ++index) {
    content += "\x25\0\0\0"s + std::string(8, '\0') + "\2\0\0\0\0\0\4\0\2\0\0\0"s +
               std::string(12, '\0') + "r\0\x12\x1e\x1e"s;
  }
  const size_t block_bytes = 16 + TakeFuzzByte(input);
  return EncodeBgzf(ApplyFuzzEdits(content, input), block_bytes);
}

std::string GenerateCram(std::string_view& input) {
  std::string file = "CRAM\3"s + std::string(21, '\0');
  for (int index = 0; index <= kRecordCount; ++index) {
    const std::string header = ApplyFuzzEdits("\4\0\0\0\0\x81\0\5\1\0\2\1\1\0"s, input);
    file += header + EncodeChecksum(header) + "data";
  }
  return file;
}

struct Range {
  proto::RecordBounds bounds;
  std::string bytes;
};

absl::StatusOr<Range> ExtractRange(std::string_view file, uint64_t begin_offset,
                                   uint64_t end_offset, std::optional<uint64_t> start_position) {
  proto::DecodeRequest request;
  request.mutable_location()->set_size_bytes(file.size());
  request.set_begin_offset(begin_offset);
  request.set_end_offset(end_offset);
  if (start_position.has_value()) request.set_start_position(*start_position);
  const RangeReader read_range = [file](uint64_t offset, std::span<char> bytes) {
    FF_CHECK(offset + bytes.size() <= file.size());
    std::ranges::copy(file.substr(offset, bytes.size()), bytes.begin());
    return absl::OkStatus();
  };
  const UniqueFd output(memfd_create("range", MFD_CLOEXEC));
  Range range;
  FF_ASSIGN_OR_RETURN(range.bounds, ExtractRecordRange(request, read_range, output.Get()));
  range.bytes.resize(lseek(output.Get(), 0, SEEK_CUR));
  FF_CHECK(ReadFullyAt(output.Get(), 0, std::as_writable_bytes(std::span(range.bytes))).ok());
  return range;
}

void CheckFile(std::string_view file, uint64_t cut_offset, bool is_unedited) {
  const auto guess = ExtractRange(file, cut_offset, file.size(), std::nullopt);
  const auto whole = ExtractRange(file, 0, file.size(), 0);
  if (!whole.ok()) {
    FF_CHECK(!is_unedited && absl::IsFailedPrecondition(whole.status()));
    return;
  }
  const size_t header_bytes = ExtractRange(file, 0, 0, 0).value().bytes.size();
  const Range first = ExtractRange(file, 0, cut_offset, 0).value();
  const Range second =
      ExtractRange(file, cut_offset, file.size(), first.bounds.end_position()).value();
  FF_CHECK(first.bytes + second.bytes.substr(header_bytes) == whole->bytes);
  if (guess.ok() && guess->bounds.start_position() == first.bounds.end_position()) {
    FF_CHECK(guess->bytes == second.bytes);
  }
}

void CheckInput(std::string_view input) {
  const bool is_unedited = input.size() <= 1;
  const size_t cut_numerator = TakeFuzzByte(input);
  for (const auto generate_file : {GenerateBam, GenerateCram}) {
    std::string_view edits = input;
    std::string file = generate_file(edits);
    file = ApplyFuzzEdits(file, edits);
    CheckFile(file, file.size() * cut_numerator / 256, is_unedited);
  }
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
