#include "genomics/reads/task_payload.h"

#include <algorithm>
#include <cstring>

#include "genomics/compression/gzip_codec.h"
#include "genomics/reads/record_parser.h"

namespace flockfork {
namespace {

// A payload has, for each input, a uint64_t segment count and the segments. A segment is this
// header, the checkpoint as a gzip member, and the gzip data.
struct SegmentHeader {
  uint64_t checkpoint_bytes = 0;
  uint64_t gzip_bytes = 0;
  uint64_t skipped_bytes = 0;
  uint64_t text_bytes = 0;
  uint64_t blank_line_count = 0;
};

constexpr uint64_t kMaxReservedBytes = uint64_t{256} << 20;

template <typename Value>
std::string SerializeValue(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Removes up to `byte_count` bytes from the start of `bytes`, and returns them.
std::string_view TakePrefix(std::string_view& bytes, uint64_t byte_count) {
  const std::string_view prefix = bytes.substr(0, byte_count);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

absl::StatusOr<std::string_view> ReadBytes(std::string_view& payload, uint64_t byte_count) {
  if (byte_count > payload.size()) return absl::DataLossError("the task payload is truncated");
  return TakePrefix(payload, byte_count);
}

template <typename Value>
absl::StatusOr<Value> ReadValue(std::string_view& payload) {
  FF_ASSIGN_OR_RETURN(const std::string_view bytes, ReadBytes(payload, sizeof(Value)));
  Value value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(value));
  return value;
}

class SegmentSource : public TextSource {
 public:
  SegmentSource(const SegmentHeader& header, std::string_view gzip_data)
      : decoder_([gzip_data]() mutable { return SharedBytes{std::exchange(gzip_data, {})}; }),
        bytes_to_skip_(header.skipped_bytes),
        bytes_to_read_(header.text_bytes) {}

  // ISA-L trusts its state, so the member's checksum is verified before the state is used.
  absl::Status RestoreCheckpoint(std::string_view member) {
    GzipDecoder member_decoder([&member] { return SharedBytes{std::exchange(member, {})}; });
    FF_ASSIGN_OR_RETURN(const std::string_view checkpoint, member_decoder.ReadText(*buffer_));
    std::array<char, 1> excess_byte{};
    FF_RETURN_IF_ERROR(member_decoder.ReadText(excess_byte).status());
    return decoder_.RestoreCheckpoint(checkpoint);
  }

  absl::StatusOr<std::string_view> ReadText() override {
    std::string_view text;
    while (text.empty() && bytes_to_read_ > 0) {
      FF_ASSIGN_OR_RETURN(text, decoder_.ReadText(*buffer_));
      if (text.empty()) {
        return absl::DataLossError(absl::StrFormat("%d bytes of text are missing", bytes_to_read_));
      }
      bytes_to_skip_ -= TakePrefix(text, bytes_to_skip_).size();
    }
    text = text.substr(0, bytes_to_read_);
    bytes_to_read_ -= text.size();
    return text;
  }

 private:
  GzipDecoder decoder_;
  std::unique_ptr<BlockBuffer> buffer_ = std::make_unique_for_overwrite<BlockBuffer>();
  uint64_t bytes_to_skip_;
  uint64_t bytes_to_read_;
};

// Consumes one segment of `payload`, and appends its normalized records to `text`.
absl::Status DecodeSegment(std::string_view& payload, std::string& text) {
  FF_ASSIGN_OR_RETURN(const auto header, ReadValue<SegmentHeader>(payload));
  FF_ASSIGN_OR_RETURN(const auto checkpoint, ReadBytes(payload, header.checkpoint_bytes));
  FF_ASSIGN_OR_RETURN(const auto gzip_data, ReadBytes(payload, header.gzip_bytes));
  SegmentSource source(header, gzip_data);
  if (!checkpoint.empty()) {
    FF_RETURN_IF_ERROR(
        AddContext(source.RestoreCheckpoint(checkpoint), "checkpoint of the task payload"));
  }
  text.reserve(text.size() + std::min(header.text_bytes, kMaxReservedBytes) + 1);
  RecordParser parser("task payload", source, /*is_file_start=*/false);
  while (true) {
    if (parser.ReadNormalizedRecord(&text)) continue;
    FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
    if (!has_record) break;
    FF_RETURN_IF_ERROR(parser.ReadRecord(&text));
  }
  if (header.blank_line_count > 0) text += '\n';
  return absl::OkStatus();
}

}  // namespace

std::string TaskPayload::JoinParts() const {
  size_t total_bytes = 0;
  for (const std::string_view part : parts) total_bytes += part.size();
  std::string bytes;
  bytes.reserve(total_bytes);
  for (const std::string_view part : parts) bytes += part;
  return bytes;
}

PayloadSegment CompressSegment(std::string_view text) {
  return {.gzip_parts = {ShareString(CompressWithGzip(text))}, .text_bytes = text.size()};
}

TaskPayload EncodeTaskPayload(std::span<const std::vector<PayloadSegment>> segments_by_input) {
  TaskPayload payload;
  const auto append_part = [&payload](const SharedBytes& part) {
    payload.parts.push_back(part.bytes);
    payload.owners.push_back(part.owner);
  };
  for (const std::vector<PayloadSegment>& segments : segments_by_input) {
    append_part(ShareString(SerializeValue<uint64_t>(segments.size())));
    for (const PayloadSegment& segment : segments) {
      const std::string checkpoint = CompressWithGzip(segment.gzip_checkpoint);
      SegmentHeader header{.checkpoint_bytes = checkpoint.size(),
                           .skipped_bytes = segment.skipped_bytes,
                           .text_bytes = segment.text_bytes,
                           .blank_line_count = segment.blank_line_count};
      for (const SharedBytes& part : segment.gzip_parts) header.gzip_bytes += part.bytes.size();
      append_part(ShareString(SerializeValue(header) + checkpoint));
      std::ranges::for_each(segment.gzip_parts, append_part);
    }
  }
  return payload;
}

TaskPayload EncodeTextPayload(std::span<const std::string> texts) {
  std::vector<std::vector<PayloadSegment>> segments_by_input;
  for (const std::string& text : texts) segments_by_input.push_back({CompressSegment(text)});
  return EncodeTaskPayload(segments_by_input);
}

absl::StatusOr<std::vector<std::string>> DecodeTaskPayload(std::string_view payload) {
  std::vector<std::string> texts;
  do {
    FF_ASSIGN_OR_RETURN(const auto segment_count, ReadValue<uint64_t>(payload));
    std::string& text = texts.emplace_back();
    for (uint64_t index = 0; index < segment_count; ++index) {
      FF_RETURN_IF_ERROR(DecodeSegment(payload, text));
    }
  } while (!payload.empty());
  return texts;
}

}  // namespace flockfork
