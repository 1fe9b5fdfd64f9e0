#include "map/input/input_decoder.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr size_t kTextBlockBytes = size_t{256} << 10;  // Stays in the L2 cache until it is parsed.
constexpr size_t kMaxExtraFieldBytes = 65535;
constexpr std::string_view kGzipMagic = "\x1f\x8b";
// bgzip fills a member with 65,280 bytes of text, or up to the last line end within them.
constexpr size_t kMinFullBgzfMemberBytes = 65000;

absl::Status MakeMissingHeaderError(uint64_t raw_offset) {
  return absl::DataLossError(absl::StrFormat(
      "the file is corrupt, or other data was appended to it: no gzip header at byte %d",
      raw_offset));
}

absl::Status MakeTruncationError() {
  return absl::DataLossError("the file is truncated: the gzip stream ends unexpectedly");
}

}  // namespace

InputDecoder::InputDecoder(RawReader read_raw, const DecoderCheckpoint& start,
                           size_t raw_block_bytes)
    : read_raw_(std::move(read_raw)),
      state_(std::make_unique<DecoderCheckpoint>(start)),
      raw_buffer_(raw_block_bytes),
      text_buffer_(kTextBlockBytes),
      extra_field_(kMaxExtraFieldBytes) {}

absl::StatusOr<InputDecoder::Block> InputDecoder::ReadBlock() {
  FF_RETURN_IF_ERROR(deferred_error_);
  FF_RETURN_IF_ERROR(FillRawBuffer());
  const std::string_view raw_text(unread_raw_.data(), unread_raw_.size());
  if (state_->raw_offset == 0) state_->is_gzip = raw_text.starts_with(kGzipMagic);

  Block block{.start = std::make_shared<DecoderCheckpoint>(*state_)};
  if (state_->is_gzip) {
    state_->inflater.next_out = reinterpret_cast<uint8_t*>(text_buffer_.data());
    state_->inflater.avail_out = text_buffer_.size();
    deferred_error_ = InflateUntilFull();
    block.text = {text_buffer_.data(), text_buffer_.size() - state_->inflater.avail_out};
    if (block.text.empty()) FF_RETURN_IF_ERROR(deferred_error_);
  } else {
    block.text = raw_text;
    ConsumeRaw(raw_text.size());
  }
  state_->decoded_offset += block.text.size();
  if (!block.text.empty()) state_->last_text_byte = block.text.back();
  block.raw_end_offset = state_->raw_offset;
  return block;
}

bool InputDecoder::MayBeTruncated() const {
  const size_t member_text_bytes = state_->inflater.total_out;
  return state_->is_bgzf_member && member_text_bytes > 0 &&
         (member_text_bytes >= kMinFullBgzfMemberBytes || state_->last_text_byte != '\n');
}

// Leaves unread_raw_ empty only at the end of the file.
absl::Status InputDecoder::FillRawBuffer() {
  if (!unread_raw_.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const size_t byte_count, read_raw_(state_->raw_offset, raw_buffer_));
  unread_raw_ = std::span(raw_buffer_).first(byte_count);
  return absl::OkStatus();
}

void InputDecoder::ConsumeRaw(size_t byte_count) {
  unread_raw_ = unread_raw_.subspan(byte_count);
  state_->raw_offset += byte_count;
}

int InputDecoder::CallInflater(const std::function<int(inflate_state*)>& function) {
  inflate_state& inflater = state_->inflater;
  inflater.next_in = reinterpret_cast<uint8_t*>(unread_raw_.data());
  inflater.avail_in = unread_raw_.size();
  const int result = function(&inflater);
  ConsumeRaw(unread_raw_.size() - inflater.avail_in);
  return result;
}

// Consumes the rest of the file. As for gzip(1), only zero bytes can follow the last member.
absl::Status InputDecoder::SkipPadding() {
  const uint64_t padding_offset = state_->raw_offset;
  while (!unread_raw_.empty()) {
    if (std::ranges::any_of(unread_raw_, [](char byte) { return byte != '\0'; })) {
      return MakeMissingHeaderError(padding_offset);
    }
    ConsumeRaw(unread_raw_.size());
    FF_RETURN_IF_ERROR(FillRawBuffer());
  }
  return absl::OkStatus();
}

absl::Status InputDecoder::ReadMemberHeader() {
  const uint64_t header_offset = state_->raw_offset;
  isal_inflate_reset(&state_->inflater);
  isal_gzip_header header{};
  header.extra = extra_field_.data();
  header.extra_buf_len = extra_field_.size();
  int result = ISAL_END_INPUT;
  while (result == ISAL_END_INPUT) {
    FF_RETURN_IF_ERROR(FillRawBuffer());
    if (unread_raw_.empty()) return MakeTruncationError();
    result = CallInflater(
        [&header](inflate_state* inflater) { return isal_read_gzip_header(inflater, &header); });
  }
  if (result != ISAL_DECOMP_OK) return MakeMissingHeaderError(header_offset);
  state_->inflater.crc_flag = ISAL_GZIP_NO_HDR_VER;
  state_->is_inside_member = true;
  state_->is_bgzf_member =
      header.extra_len >= 2 && header.extra[0] == 'B' && header.extra[1] == 'C';
  return absl::OkStatus();
}

absl::Status InputDecoder::InflateUntilFull() {
  inflate_state& inflater = state_->inflater;
  while (inflater.avail_out > 0) {
    FF_RETURN_IF_ERROR(FillRawBuffer());
    const bool is_raw_exhausted = unread_raw_.empty();
    if (!state_->is_inside_member) {
      if (is_raw_exhausted || unread_raw_.front() != kGzipMagic.front()) return SkipPadding();
      FF_RETURN_IF_ERROR(ReadMemberHeader());
    }

    if (const int result = CallInflater(isal_inflate); result != ISAL_DECOMP_OK) {
      return absl::DataLossError(absl::StrFormat(
          "the file is corrupt: %s before byte %d",
          result == ISAL_INCORRECT_CHECKSUM ? "gzip checksum mismatch" : "invalid gzip data",
          state_->raw_offset));
    }
    state_->is_inside_member = inflater.block_state != ISAL_BLOCK_FINISH;
    if (state_->is_inside_member && is_raw_exhausted && inflater.avail_out > 0) {
      return MakeTruncationError();
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
