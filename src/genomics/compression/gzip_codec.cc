#include "genomics/compression/gzip_codec.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr size_t kMaxExtraFieldBytes = 65535;

// ISA-L does not write to its input.
uint8_t* GetInputPointer(std::string_view bytes) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(bytes.data()));
}

absl::Status MakeMissingHeaderError(uint64_t stored_offset) {
  return absl::DataLossError(absl::StrFormat(
      "the file is corrupt, or other data was appended to it: no gzip header at byte %d",
      stored_offset));
}

absl::Status MakeTruncationError() {
  return absl::DataLossError("the file is truncated: the gzip stream ends unexpectedly");
}

}  // namespace

std::string CompressWithGzip(std::string_view text) {
  struct Workspace {
    isal_zstream stream;
    alignas(64) std::array<uint8_t, ISAL_DEF_LVL1_DEFAULT> level_buffer;
    std::array<uint8_t, kInputBlockBytes + 1024> member;  // Holds incompressible text too.
  };
  thread_local const auto workspace = std::make_unique<Workspace>();
  isal_zstream& stream = workspace->stream;
  std::string members;
  for (size_t offset = 0; offset < text.size(); offset += kInputBlockBytes) {
    const std::string_view member_text = text.substr(offset, kInputBlockBytes);
    isal_deflate_stateless_init(&stream);
    stream.gzip_flag = IGZIP_GZIP;
    stream.level = 1;
    stream.level_buf = workspace->level_buffer.data();
    stream.level_buf_size = workspace->level_buffer.size();
    stream.end_of_stream = 1;
    stream.next_in = GetInputPointer(member_text);
    stream.avail_in = member_text.size();
    stream.next_out = workspace->member.data();
    stream.avail_out = workspace->member.size();
    FF_CHECK(isal_deflate_stateless(&stream) == COMP_OK);
    members.append(reinterpret_cast<const char*>(workspace->member.data()), stream.total_out);
  }
  return members;
}

absl::StatusOr<std::string_view> GzipDecoder::ReadText(std::span<char> buffer) {
  FF_RETURN_IF_ERROR(deferred_error_);
  consumed_parts_.clear();
  state_->inflater.next_out = reinterpret_cast<uint8_t*>(buffer.data());
  state_->inflater.avail_out = buffer.size();
  deferred_error_ = InflateUntilFull();
  const std::string_view text(buffer.data(), buffer.size() - state_->inflater.avail_out);
  if (text.empty()) {
    FF_RETURN_IF_ERROR(deferred_error_);
  } else {
    state_->last_text_byte = text.back();
  }
  return text;
}

absl::StatusOr<TextBlock> GzipDecoder::ReadBlock() {
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  TextBlock block;
  block.text.owner = buffer;
  block.gzip_checkpoint = SaveCheckpoint();
  FF_ASSIGN_OR_RETURN(block.text.bytes, ReadText(*buffer));
  block.stored_end_offset = state_->stored_offset;
  block.unmarked_bgzf_end = GetUnmarkedBgzfEnd();
  block.gzip_parts = consumed_parts_;
  return block;
}

std::string GzipDecoder::SaveCheckpoint() const {
  return {reinterpret_cast<const char*>(state_.get()),
          kWindowOffset + state_->inflater.tmp_out_valid};
}

absl::Status GzipDecoder::RestoreCheckpoint(std::string_view checkpoint) {
  unread_chunk_ = {};
  checkpoint.copy(reinterpret_cast<char*>(state_.get()), sizeof(State));
  if (state_->library_version != ISAL_VERSION ||
      checkpoint.size() != kWindowOffset + state_->inflater.tmp_out_valid) {
    deferred_error_ = absl::FailedPreconditionError(
        "it is from another version of ISA-L; install the same build of Flockfork on all hosts");
  }
  return deferred_error_;
}

bool GzipDecoder::IsAtMemberStart(uint64_t offset) const {
  return !state_->is_inside_member && state_->stored_offset == offset;
}

// ISA-L keeps the bits of an incomplete block header in read_in and tmp_in_buffer.
bool GzipDecoder::IsAtBlockStart(uint64_t bit_offset) const {
  const inflate_state& inflater = state_->inflater;
  return state_->is_inside_member && inflater.block_state == ISAL_BLOCK_HDR &&
         8 * (state_->stored_offset - inflater.tmp_in_size) - inflater.read_in_length == bit_offset;
}

std::string_view GzipDecoder::GetWindow() const {
  const std::string_view history(reinterpret_cast<const char*>(state_->inflater.tmp_out_buffer),
                                 state_->inflater.tmp_out_valid);
  return history.substr(history.size() - std::min<size_t>(history.size(), ISAL_DEF_HIST_SIZE));
}

void GzipDecoder::SkipBlocks(std::string_view text, uint64_t end_bit_offset, uint8_t last_byte) {
  inflate_state& inflater = state_->inflater;
  const uint32_t checksum = crc32_gzip_refl(inflater.crc, GetInputPointer(text), text.size());
  const uint32_t member_text_bytes = inflater.total_out + text.size();
  isal_inflate_reset(&inflater);
  FF_CHECK(isal_inflate_set_dict(&inflater, GetInputPointer(text), text.size()) == COMP_OK);
  inflater.crc = checksum;
  inflater.total_out = member_text_bytes;
  inflater.lit_huff_code = {};  // The next block replaces it, and checkpoints get smaller.
  state_->stored_offset = (end_bit_offset + 7) / 8;
  inflater.read_in_length = static_cast<int32_t>(8 * state_->stored_offset - end_bit_offset);
  inflater.read_in = last_byte >> (8 - inflater.read_in_length);
  state_->last_text_byte = text.back();
  unread_chunk_ = {};
}

// The end marker is an empty member.
std::optional<UnmarkedBgzfEnd> GzipDecoder::GetUnmarkedBgzfEnd() const {
  const size_t member_text_bytes = state_->inflater.total_out;
  if (!state_->is_bgzf_member || member_text_bytes == 0) return std::nullopt;
  return UnmarkedBgzfEnd{member_text_bytes, state_->last_text_byte != '\n'};
}

// Leaves unread_chunk_ empty only at the end of the file.
absl::Status GzipDecoder::FillChunk() {
  if (!unread_chunk_.bytes.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(unread_chunk_, read_chunk_());
  return absl::OkStatus();
}

int GzipDecoder::CallInflater(const std::function<int(inflate_state*)>& function,
                              uint64_t end_offset) {
  inflate_state& inflater = state_->inflater;
  std::string_view& unread_bytes = unread_chunk_.bytes;
  inflater.next_in = GetInputPointer(unread_bytes);
  const size_t available_bytes =
      std::min(unread_bytes.size(), end_offset - std::min(end_offset, state_->stored_offset));
  inflater.avail_in = available_bytes;
  const int result = function(&inflater);

  const size_t byte_count = available_bytes - inflater.avail_in;
  AppendPart(consumed_parts_, {unread_bytes.substr(0, byte_count), unread_chunk_.owner});
  unread_bytes.remove_prefix(byte_count);
  state_->stored_offset += byte_count;
  return result;
}

// Consumes the rest of the file. As for gzip(1), only zero bytes can follow the last member.
absl::Status GzipDecoder::SkipPadding() {
  while (!unread_chunk_.bytes.empty()) {
    if (unread_chunk_.bytes.find_first_not_of('\0') != std::string_view::npos) {
      return MakeMissingHeaderError(state_->stored_offset);
    }
    FF_ASSIGN_OR_RETURN(unread_chunk_, read_chunk_());
  }
  return absl::OkStatus();
}

absl::Status GzipDecoder::ReadMemberHeader() {
  const uint64_t header_offset = state_->stored_offset;
  isal_inflate_reset(&state_->inflater);
  extra_field_.resize(kMaxExtraFieldBytes);
  isal_gzip_header header{};
  header.extra = extra_field_.data();
  header.extra_buf_len = extra_field_.size();
  int result = ISAL_END_INPUT;
  while (result == ISAL_END_INPUT) {
    FF_RETURN_IF_ERROR(FillChunk());
    if (unread_chunk_.bytes.empty()) return MakeTruncationError();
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

absl::Status GzipDecoder::InflateUntilFull() {
  inflate_state& inflater = state_->inflater;
  while (inflater.avail_out > 0) {
    FF_RETURN_IF_ERROR(FillChunk());
    const bool is_at_file_end = unread_chunk_.bytes.empty();
    if (!state_->is_inside_member) {
      if (HasReachedStopOffset()) break;
      if (!unread_chunk_.bytes.starts_with(kGzipMagicBytes.front())) return SkipPadding();
      FF_RETURN_IF_ERROR(ReadMemberHeader());
    }

    if (const int result = CallInflater(isal_inflate, stop_offset_); result != ISAL_DECOMP_OK) {
      return absl::DataLossError(absl::StrFormat(
          "the file is corrupt: %s before byte %d",
          result == ISAL_INCORRECT_CHECKSUM ? "gzip checksum mismatch" : "invalid gzip data",
          state_->stored_offset));
    }
    state_->is_inside_member = inflater.block_state != ISAL_BLOCK_FINISH;
    if (HasReachedStopOffset()) break;
    if (state_->is_inside_member && is_at_file_end && inflater.avail_out > 0) {
      return MakeTruncationError();
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
