#include "genomics/collation/record_range.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <string>

#include "genomics/alignments/encoding_request.h"
#include "genomics/alignments/sort_format.h"
#include "genomics/compression/gzip_codec.h"

namespace flockfork {
namespace {

constexpr size_t kMaxBgzfBlockBytes = 1 << kVirtualOffsetShift;
constexpr size_t kBufferBytes = 1 << 20;

absl::Status MakeCorruptionError(const char* format, uint64_t offset) {
  return absl::FailedPreconditionError(
      absl::StrFormat("the %s file is truncated or corrupt at offset %d", format, offset));
}

absl::Status WriteBytes(int fd, std::string_view bytes) {
  return WriteFully(fd, std::as_bytes(std::span(bytes)));
}

class BufferedFile {
 public:
  BufferedFile(const proto::DecodeRequest& request, const RangeReader& read_range)
      : request_(request), read_range_(read_range) {}

  uint64_t GetSize() const { return request_.location().size_bytes(); }

  // Returns fewer bytes only at the end of the file. They are valid until the next call.
  absl::StatusOr<std::string_view> ReadBytes(uint64_t offset, uint64_t size_bytes) {
    if (offset >= GetSize()) return std::string_view();
    size_bytes = std::min(size_bytes, GetSize() - offset);
    if (offset < offset_ || offset + size_bytes > offset_ + buffer_.size()) {
      const uint64_t end_offset = std::max<uint64_t>(
          offset + size_bytes, offset >= request_.begin_offset() ? request_.end_offset() : 0);
      offset_ = offset;
      buffer_.resize(std::min(end_offset + 2 * kMaxBgzfBlockBytes, GetSize()) - offset);
      FF_RETURN_IF_ERROR(read_range_(offset, buffer_));
    }
    return std::string_view(buffer_).substr(offset - offset_, size_bytes);
  }

 private:
  const proto::DecodeRequest& request_;
  const RangeReader& read_range_;
  uint64_t offset_ = 0;  // Of buffer_.
  std::string buffer_;
};

// The content of a BGZF file from one block on.
class BgzfStream {
 public:
  BgzfStream(BufferedFile& file, uint64_t offset) : file_(file), next_offset_(offset) {}

  static bool IsBlockHeader(std::string_view bytes) {
    return bytes.size() == kHeaderBytes && bytes.starts_with(kBgzfEndMarker.substr(0, 4)) &&
           bytes.substr(10, 6) == kBgzfEndMarker.substr(10, 6);
  }

  // Returns at least `size_bytes` unread bytes, or all that remain.
  absl::StatusOr<std::string_view> PeekBytes(size_t size_bytes) {
    while (content_.size() - read_bytes_ < size_bytes && next_offset_ < file_.GetSize()) {
      FF_RETURN_IF_ERROR(ReadBlock());
    }
    return std::string_view(content_).substr(read_bytes_);
  }

  absl::StatusOr<std::string_view> TakeBytes(size_t size_bytes) {
    FF_ASSIGN_OR_RETURN(const std::string_view bytes, PeekBytes(size_bytes));
    if (bytes.size() < size_bytes) return MakeCorruptionError("BAM", next_offset_);
    read_bytes_ += size_bytes;
    return bytes.substr(0, size_bytes);
  }

  // Appends a 32-bit size to `output`, and that many bytes plus `trailer_bytes`.
  absl::Status CopySizedField(std::string& output, size_t trailer_bytes) {
    FF_ASSIGN_OR_RETURN(std::string_view bytes, PeekBytes(sizeof(uint32_t)));
    FF_ASSIGN_OR_RETURN(bytes,
                        TakeBytes(sizeof(uint32_t) + TakeValue<uint32_t>(bytes) + trailer_bytes));
    output += bytes;
    return absl::OkStatus();
  }

  // Returns the virtual offset of the next byte, or of the end of the file.
  absl::StatusOr<uint64_t> FindPosition() {
    FF_RETURN_IF_ERROR(PeekBytes(1).status());
    size_t dropped_bytes = 0;
    for (; !blocks_.empty() && blocks_.front().content_bytes <= read_bytes_; blocks_.pop_front()) {
      read_bytes_ -= blocks_.front().content_bytes;
      dropped_bytes += blocks_.front().content_bytes;
    }
    content_.erase(0, dropped_bytes);
    return (blocks_.empty() ? next_offset_ : blocks_.front().offset) << kVirtualOffsetShift |
           read_bytes_;
  }

  static constexpr size_t kHeaderBytes = 18;

 private:
  struct Block {
    uint64_t offset = 0;
    size_t content_bytes = 0;
  };

  absl::Status ReadBlock() {
    FF_ASSIGN_OR_RETURN(std::string_view bytes, file_.ReadBytes(next_offset_, kHeaderBytes));
    if (!IsBlockHeader(bytes)) return MakeCorruptionError("BAM", next_offset_);
    bytes.remove_prefix(kHeaderBytes - sizeof(uint16_t));
    FF_ASSIGN_OR_RETURN(bytes, file_.ReadBytes(next_offset_, TakeValue<uint16_t>(bytes) + 1));
    const std::optional<size_t> content_bytes = DecompressGzipMember(bytes, block_);
    if (!content_bytes.has_value()) return MakeCorruptionError("BAM", next_offset_);
    content_.append(block_, 0, *content_bytes);
    blocks_.push_back({next_offset_, *content_bytes});
    next_offset_ += bytes.size();
    return absl::OkStatus();
  }

  BufferedFile& file_;
  uint64_t next_offset_;
  std::string block_ = std::string(kMaxBgzfBlockBytes, '\0');
  std::deque<Block> blocks_;
  std::string content_;  // Of blocks_.
  size_t read_bytes_ = 0;
};

// The fixed fields of a BAM record.
struct BamFields {
  uint32_t size_bytes;  // Without this field.
  int32_t reference_id;
  int32_t position;
  uint8_t name_bytes;
  uint8_t mapping_quality;
  uint16_t bin;
  uint16_t cigar_operation_count;
  uint16_t flags;
  uint32_t base_count;
  int32_t mate_reference_id;
  int32_t mate_position;
  int32_t template_length;
};

bool MayStartWithBamRecord(std::string_view bytes, int32_t reference_count) {
  constexpr uint32_t kMaxGuessedRecordBytes = 16 << 20;
  const auto fields = TakeValue<BamFields>(bytes);
  const std::string_view name = bytes.substr(0, fields.name_bytes);
  const uint64_t min_size_bytes = sizeof fields - sizeof fields.size_bytes + fields.name_bytes +
                                  sizeof(uint32_t) * fields.cigar_operation_count +
                                  (uint64_t{3} * fields.base_count + 1) / 2;
  return fields.size_bytes >= min_size_bytes && fields.size_bytes <= kMaxGuessedRecordBytes &&
         std::max(fields.reference_id, fields.mate_reference_id) < reference_count &&
         std::min({fields.reference_id, fields.mate_reference_id, fields.position,
                   fields.mate_position}) >= -1 &&
         name.size() > 1 && name.ends_with('\0') &&
         std::all_of(name.begin(), name.end() - 1, [](char byte) { return byte > ' '; });
}

absl::StatusOr<uint64_t> GuessBamPosition(const proto::DecodeRequest& request, BufferedFile& file,
                                          int32_t reference_count) {
  uint64_t offset = request.begin_offset();
  for (;; ++offset) {
    if (offset >= request.end_offset()) return absl::NotFoundError("the range has no BGZF block");
    FF_ASSIGN_OR_RETURN(const auto header, file.ReadBytes(offset, BgzfStream::kHeaderBytes));
    if (BgzfStream::IsBlockHeader(header)) break;
  }
  for (BgzfStream stream(file, offset);;) {
    FF_ASSIGN_OR_RETURN(const uint64_t position, stream.FindPosition());
    if (position >> kVirtualOffsetShift >= request.end_offset()) {
      return absl::NotFoundError("the range has no BAM record");
    }
    FF_ASSIGN_OR_RETURN(const auto bytes, stream.PeekBytes(sizeof(BamFields) + UINT8_MAX));
    if (MayStartWithBamRecord(bytes, reference_count)) return position;
    FF_RETURN_IF_ERROR(stream.TakeBytes(1).status());
  }
}

absl::StatusOr<proto::RecordBounds> ExtractBamRange(const proto::DecodeRequest& request,
                                                    BufferedFile& file, int output_fd) {
  BgzfStream header_stream(file, 0);
  FF_ASSIGN_OR_RETURN(const std::string_view magic_bytes, header_stream.TakeBytes(4));
  std::string output(magic_bytes);
  int32_t reference_count = 0;
  FF_RETURN_IF_ERROR(header_stream.CopySizedField(output, sizeof reference_count));
  CopyBytes(std::string_view(output).substr(output.size() - sizeof reference_count),
            reference_count);
  for (int32_t index = 0; index < reference_count; ++index) {
    FF_RETURN_IF_ERROR(header_stream.CopySizedField(output, /*trailer_bytes=*/sizeof(uint32_t)));
  }
  FF_ASSIGN_OR_RETURN(uint64_t position, header_stream.FindPosition());
  if (request.has_start_position()) {
    position = std::max(position, request.start_position());
  } else if (position < request.begin_offset() << kVirtualOffsetShift) {
    FF_ASSIGN_OR_RETURN(position, GuessBamPosition(request, file, reference_count));
  }
  proto::RecordBounds bounds;
  bounds.set_start_position(position);
  BgzfStream stream(file, position >> kVirtualOffsetShift);
  FF_RETURN_IF_ERROR(stream.TakeBytes(position % kMaxBgzfBlockBytes).status());
  while (position >> kVirtualOffsetShift < request.end_offset()) {
    FF_RETURN_IF_ERROR(stream.CopySizedField(output, /*trailer_bytes=*/0));
    FF_ASSIGN_OR_RETURN(position, stream.FindPosition());
    if (output.size() < kBufferBytes) continue;
    FF_RETURN_IF_ERROR(WriteBytes(output_fd, output));
    output.clear();
  }
  FF_RETURN_IF_ERROR(WriteBytes(output_fd, output));
  bounds.set_end_position(position);
  return bounds;
}

// Removes an ITF8 or LTF8 number from `bytes`. The value is exact below 2^28.
uint64_t TakeCramInteger(std::string_view& bytes, int max_extra_bytes) {
  const auto first_byte = TakeValue<uint8_t>(bytes);
  const int extra_bytes = std::min(std::countl_one(first_byte), max_extra_bytes);
  uint64_t value = first_byte & (INT8_MAX >> extra_bytes);
  for (int index = 0; index < extra_bytes; ++index) value = value << 8 | TakeValue<uint8_t>(bytes);
  return value;
}

// Returns the size of the container at `offset` with its header, or 0 if there is none. htslib can
// read a container only from a stream, which is too slow for a search.
absl::StatusOr<uint64_t> MeasureContainer(BufferedFile& file, uint64_t offset, bool has_checksum,
                                          uint64_t max_slice_count = 1 << 12) {
  constexpr uint64_t kMaxFixedFieldBytes = 64;
  FF_ASSIGN_OR_RETURN(const std::string_view header,
                      file.ReadBytes(offset, kMaxFixedFieldBytes + 5 * max_slice_count));
  std::string_view bytes = header;
  const auto content_bytes = TakeValue<int32_t>(bytes);
  if (content_bytes <= 0 || offset + content_bytes > file.GetSize()) return 0;
  for (const int max_extra_bytes : {4, 4, 4, 4, 8, 8, 4}) TakeCramInteger(bytes, max_extra_bytes);
  uint64_t slice_count = TakeCramInteger(bytes, 4);
  if (slice_count > max_slice_count) return 0;
  for (; slice_count > 0; --slice_count) TakeCramInteger(bytes, 4);
  const uint32_t checksum = crc32_gzip_refl(0, reinterpret_cast<const uint8_t*>(header.data()),
                                            header.size() - bytes.size());
  if (has_checksum && TakeValue<uint32_t>(bytes) != checksum) return 0;
  const uint64_t size_bytes = header.size() - bytes.size() + content_bytes;
  return offset + size_bytes <= file.GetSize() ? size_bytes : 0;
}

absl::StatusOr<uint64_t> GuessContainerOffset(const proto::DecodeRequest& request,
                                              BufferedFile& file) {
  constexpr uint64_t kMaxGuessedSliceCount = 32;
  for (uint64_t offset = request.begin_offset(); offset < request.end_offset(); ++offset) {
    FF_ASSIGN_OR_RETURN(
        const uint64_t size_bytes,
        MeasureContainer(file, offset, /*has_checksum=*/true, kMaxGuessedSliceCount));
    if (size_bytes > 0) return offset;
  }
  return absl::NotFoundError("the range has no CRAM container with a checksum");
}

absl::StatusOr<proto::RecordBounds> ExtractCramRange(const proto::DecodeRequest& request,
                                                     BufferedFile& file, int output_fd) {
  constexpr size_t kDefinitionBytes = 26;
  FF_ASSIGN_OR_RETURN(const std::string_view definition, file.ReadBytes(0, kDefinitionBytes));
  const bool has_checksums = !definition.starts_with("CRAM\2");
  FF_RETURN_IF_ERROR(WriteBytes(output_fd, definition));
  uint64_t offset = kDefinitionBytes;
  const auto copy_container = [&]() -> absl::Status {
    FF_ASSIGN_OR_RETURN(const uint64_t size_bytes, MeasureContainer(file, offset, has_checksums));
    if (size_bytes == 0) return MakeCorruptionError("CRAM", offset);
    FF_ASSIGN_OR_RETURN(const std::string_view container, file.ReadBytes(offset, size_bytes));
    offset += size_bytes;
    return WriteBytes(output_fd, container);
  };
  FF_RETURN_IF_ERROR(copy_container());  // The SAM header.
  if (request.has_start_position()) {
    offset = std::max(offset, request.start_position() >> kVirtualOffsetShift);
  } else if (offset < request.begin_offset()) {
    FF_ASSIGN_OR_RETURN(offset, GuessContainerOffset(request, file));
  }
  proto::RecordBounds bounds;
  bounds.set_start_position(offset << kVirtualOffsetShift);
  while (offset < request.end_offset()) FF_RETURN_IF_ERROR(copy_container());
  bounds.set_end_position(offset << kVirtualOffsetShift);
  return bounds;
}

}  // namespace

absl::StatusOr<proto::RecordBounds> ExtractRecordRange(const proto::DecodeRequest& request,
                                                       const RangeReader& read_range,
                                                       int output_fd) {
  BufferedFile file(request, read_range);
  FF_ASSIGN_OR_RETURN(const std::string_view magic_bytes, file.ReadBytes(0, 4));
  return magic_bytes == "CRAM" ? ExtractCramRange(request, file, output_fd)
                               : ExtractBamRange(request, file, output_fd);
}

}  // namespace flockfork
