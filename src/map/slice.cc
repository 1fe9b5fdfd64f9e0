#include "map/slice.h"

#include "map/input/record_reader.h"

namespace flockfork {

absl::Status ReadSlice(const std::string& path, const RawReader& read_raw, const Slice& slice,
                       const SliceTextConsumer& consume) {
  constexpr size_t kBatchBytes = size_t{256} << 10;
  // Slices of a small file are much shorter than a block.
  const auto read_slice_bytes = [&](uint64_t offset, std::span<char> buffer) {
    if (offset >= slice.end_raw_offset) return read_raw(offset, buffer);
    return read_raw(offset, buffer.first(std::min(buffer.size(), slice.end_raw_offset - offset)));
  };
  RecordReader reader(path, read_slice_bytes, slice.start, slice.first_record_index);
  std::string text;
  uint64_t record_count = 0;
  while (true) {
    FF_ASSIGN_OR_RETURN(const bool has_record, reader.FindRecord());
    if (!has_record || record_count == slice.record_count) break;
    const bool is_last_record = record_count + 1 == slice.record_count;
    if (text.size() >= kBatchBytes || (is_last_record && !text.empty())) {
      FF_RETURN_IF_ERROR(consume(text, record_count));
      text.clear();
    }
    FF_RETURN_IF_ERROR(reader.ReadRecord(&text));
    ++record_count;
  }
  const uint64_t end_offset = reader.GetLines().GetDecodedOffset();
  if (record_count != slice.record_count || end_offset != slice.end_decoded_offset) {
    return absl::DataLossError(absl::StrFormat(
        "%s differs from the file that was sliced: expected %d records up to offset %d, but read "
        "%d up to offset %d",
        path, slice.record_count, slice.end_decoded_offset, record_count, end_offset));
  }
  return consume(text, record_count);
}

}  // namespace flockfork
