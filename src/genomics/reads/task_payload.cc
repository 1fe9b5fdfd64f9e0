#include "genomics/reads/task_payload.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "genomics/compression/gzip_codec.h"
#include "genomics/reads/record_parser.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

constexpr uint64_t kMaxReservedBytes = uint64_t{256} << 20;

absl::Status MakeTruncationError() { return absl::DataLossError("the task payload is truncated"); }

// Returns the bytes that precede an element of gzip_data with `size_bytes`.
std::string EncodeGzipFieldHeader(uint64_t size_bytes) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedType = 2;
  std::array<uint8_t, 16> bytes{};
  uint8_t* const size_field = CodedOutputStream::WriteTagToArray(
      proto::TaskInput::kGzipDataFieldNumber << 3 | kLengthDelimitedType, bytes.data());
  return {bytes.data(), CodedOutputStream::WriteVarint64ToArray(size_bytes, size_field)};
}

// Removes up to `byte_count` bytes from the start of `bytes`, and returns them.
std::string_view TakePrefix(std::string_view& bytes, uint64_t byte_count) {
  const std::string_view prefix = bytes.substr(0, byte_count);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

class SegmentSource : public TextSource {
 public:
  SegmentSource(const proto::TaskInput::Segment& segment, std::string_view gzip_data)
      : decoder_([gzip_data]() mutable { return SharedBytes{std::exchange(gzip_data, {})}; }),
        bytes_to_skip_(segment.skipped_bytes()),
        bytes_to_read_(segment.text_bytes()) {}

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

// Appends the normalized records of `segment` to `text`.
absl::Status DecodeSegment(const proto::TaskInput::Segment& segment, std::string_view gzip_data,
                           std::string& text) {
  SegmentSource source(segment, gzip_data);
  if (!segment.checkpoint().empty()) {
    FF_RETURN_IF_ERROR(AddContext(source.RestoreCheckpoint(segment.checkpoint()),
                                  "checkpoint of the task payload"));
  }
  text.reserve(text.size() + std::min(segment.text_bytes(), kMaxReservedBytes) + 1);
  RecordParser parser("task payload", source, /*is_file_start=*/false);
  while (true) {
    if (parser.ReadNormalizedRecord(&text)) continue;
    FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
    if (!has_record) break;
    FF_RETURN_IF_ERROR(parser.ReadRecord(&text));
  }
  if (segment.ends_with_blank_line()) text += '\n';
  return absl::OkStatus();
}

}  // namespace

void TaskPayload::PrependPart(const SharedBytes& part) {
  parts.insert(parts.begin(), part.bytes);
  owners.insert(owners.begin(), part.owner);
}

void TaskPayload::AppendPart(const SharedBytes& part) {
  parts.push_back(part.bytes);
  owners.push_back(part.owner);
}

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
  proto::TaskInput task;
  for (const std::vector<PayloadSegment>& segments : segments_by_input) {
    proto::TaskInput::Reads& reads = *task.add_inputs();
    for (const PayloadSegment& segment : segments) {
      proto::TaskInput::Segment& message = *reads.add_segments();
      message.set_checkpoint(CompressWithGzip(segment.gzip_checkpoint));
      message.set_skipped_bytes(segment.skipped_bytes);
      message.set_text_bytes(segment.text_bytes);
      message.set_ends_with_blank_line(segment.blank_line_count > 0);
      uint64_t gzip_bytes = 0;
      for (const SharedBytes& part : segment.gzip_parts) gzip_bytes += part.bytes.size();
      payload.AppendPart(ShareString(EncodeGzipFieldHeader(gzip_bytes)));
      for (const SharedBytes& part : segment.gzip_parts) payload.AppendPart(part);
    }
  }
  payload.PrependPart(ShareString(task.SerializeAsString()));
  return payload;
}

TaskPayload EncodeTextPayload(std::span<const std::string> texts) {
  std::vector<std::vector<PayloadSegment>> segments_by_input;
  for (const std::string& text : texts) segments_by_input.push_back({CompressSegment(text)});
  return EncodeTaskPayload(segments_by_input);
}

absl::Status ParseTaskPayload(std::string_view payload, proto::TaskInput& task) {
  const bool is_valid = task.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  return is_valid ? absl::OkStatus() : MakeTruncationError();
}

absl::StatusOr<std::vector<std::string>> DecodeTaskReads(const proto::TaskInput& task) {
  if (task.inputs().empty()) return MakeTruncationError();
  std::vector<std::string> texts;
  int data_index = 0;
  for (const proto::TaskInput::Reads& reads : task.inputs()) {
    std::string& text = texts.emplace_back();
    for (const proto::TaskInput::Segment& segment : reads.segments()) {
      if (data_index == task.gzip_data_size()) return MakeTruncationError();
      FF_RETURN_IF_ERROR(DecodeSegment(segment, task.gzip_data(data_index++), text));
    }
  }
  return texts;
}

absl::StatusOr<std::vector<std::string>> DecodeTaskPayload(std::string_view payload) {
  proto::TaskInput task;
  FF_RETURN_IF_ERROR(ParseTaskPayload(payload, task));
  return DecodeTaskReads(task);
}

}  // namespace flockfork
