#include "genomics/compression/gzip_codec.h"

#include <zlib.h>

#include <algorithm>
#include <cstring>

namespace flockfork {
namespace {

constexpr size_t kMaxExtraFieldBytes = 65535;
constexpr int kBlockTypeBitCount = 3;
constexpr uint64_t kFinalBlockBit = 1;
constexpr uint64_t kNonFinalDynamicBits = 0b100;
// ISA-L keeps its Huffman tables, pending bits and recent text in its state, with the text last.
constexpr size_t kFixedStateBytes = offsetof(inflate_state, tmp_out_buffer);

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

// Precedes ISA-L's state in GzipPosition::inflater_state.
std::string FormatStatePrefix(bool is_final_block) {
  return absl::StrFormat("%d %d ", ISAL_VERSION, is_final_block);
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

std::optional<size_t> DecompressGzipMember(std::string_view member, std::span<char> text) {
  const auto inflater = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(inflater.get());
  inflater->crc_flag = ISAL_GZIP;
  inflater->next_in = GetInputPointer(member);
  inflater->avail_in = member.size();
  inflater->next_out = reinterpret_cast<uint8_t*>(text.data());
  inflater->avail_out = text.size();
  if (isal_inflate_stateless(inflater.get()) != ISAL_DECOMP_OK) return std::nullopt;
  return text.size() - inflater->avail_out;
}

MemberSummary JoinMemberSummaries(const MemberSummary& first, const MemberSummary& second) {
  if (!second.is_partial) return second;
  const auto checksum = static_cast<uint32_t>(
      crc32_combine(first.checksum, second.checksum, static_cast<z_off_t>(second.text_bytes)));
  return {checksum, first.text_bytes + second.text_bytes, first.is_bgzf, first.is_partial};
}

GzipDecoder::GzipDecoder(ChunkReader read_chunk, const GzipPosition& start,
                         const MemberSummary& member)
    : read_chunk_(std::move(read_chunk)),
      stored_offset_(start.bit_offset / 8),
      member_(start.is_inside_member ? member : MemberSummary()) {
  if (start.is_inside_member) deferred_error_ = EnterMember(start);
}

absl::StatusOr<std::string_view> GzipDecoder::ReadPiece() {
  FF_RETURN_IF_ERROR(deferred_error_);
  if (text_end_ > text_->size() / 2) {
    const std::string_view window = GetWindow();
    std::memmove(text_->data(), window.data(), window.size());
    member_start_ = 0;
    text_end_ = window.size();
  }
  const size_t piece_start = text_end_;
  deferred_error_ = InflatePiece();
  if (text_end_ == piece_start) FF_RETURN_IF_ERROR(deferred_error_);
  return std::string_view(text_->data() + piece_start, text_end_ - piece_start);
}

bool GzipDecoder::IsAtBoundary() const {
  return deferred_error_.ok() && (phase_ == Phase::kMemberStart || phase_ == Phase::kBlockStart);
}

bool GzipDecoder::IsAtEntryPoint() const {
  return IsAtBoundary() && (phase_ == Phase::kMemberStart ||
                            inflater_->read_in % (1 << kBlockTypeBitCount) == kNonFinalDynamicBits);
}

uint64_t GzipDecoder::GetBitOffset() const {
  return 8 * stored_offset_ - (phase_ == Phase::kBlockStart ? inflater_->read_in_length : 0);
}

GzipPosition GzipDecoder::GetPosition() const {
  if (phase_ == Phase::kMemberStart) return {GetBitOffset()};
  GzipPosition position{GetBitOffset(), /*is_inside_member=*/true, std::string(GetWindow())};
  if (phase_ == Phase::kInsideBlock) {
    position.inflater_state = FormatStatePrefix(is_final_block_);
    position.inflater_state.append(reinterpret_cast<const char*>(inflater_.get()),
                                   kFixedStateBytes + inflater_->tmp_out_valid);
  }
  return position;
}

std::string_view GzipDecoder::GetWindow() const {
  const size_t window_bytes = std::min(text_end_ - member_start_, kGzipWindowBytes);
  return {text_->data() + text_end_ - window_bytes, window_bytes};
}

absl::Status GzipDecoder::EnterMember(const GzipPosition& start) {
  text_end_ = start.window.copy(text_->data(), kGzipWindowBytes);
  if (start.inflater_state.empty()) {
    phase_ = Phase::kBlockStart;
    FF_RETURN_IF_ERROR(ReadBits(static_cast<int>(start.bit_offset % 8)).status());
    return LoadBits(kBlockTypeBitCount);
  }
  phase_ = Phase::kInsideBlock;
  is_final_block_ = start.inflater_state.starts_with(FormatStatePrefix(true));
  const std::string prefix = FormatStatePrefix(is_final_block_);
  if (!start.inflater_state.starts_with(prefix)) {
    return absl::FailedPreconditionError(
        "a checkpoint is from another version of ISA-L; install the same build of Flockfork on all "
        "hosts");
  }
  start.inflater_state.copy(reinterpret_cast<char*>(inflater_.get()), sizeof(inflate_state),
                            prefix.size());
  return absl::OkStatus();
}

// Leaves unread_chunk_ empty only at the end of the file.
absl::Status GzipDecoder::FillChunk() {
  if (!unread_chunk_.bytes.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(unread_chunk_, read_chunk_());
  return absl::OkStatus();
}

absl::Status GzipDecoder::RequireBytes() {
  FF_RETURN_IF_ERROR(FillChunk());
  return unread_chunk_.bytes.empty() ? MakeTruncationError() : absl::OkStatus();
}

void GzipDecoder::ConsumeBytes(size_t byte_count) {
  unread_chunk_.bytes.remove_prefix(byte_count);
  stored_offset_ += byte_count;
}

// ISA-L reads ahead into its bit buffer, so the bits between blocks pass through that too.
absl::Status GzipDecoder::LoadBits(int bit_count) {
  for (; inflater_->read_in_length < bit_count; inflater_->read_in_length += 8) {
    FF_RETURN_IF_ERROR(RequireBytes());
    const uint64_t byte = static_cast<uint8_t>(unread_chunk_.bytes.front());
    inflater_->read_in %= uint64_t{1} << inflater_->read_in_length;
    inflater_->read_in |= byte << inflater_->read_in_length;
    ConsumeBytes(1);
  }
  return absl::OkStatus();
}

absl::StatusOr<uint32_t> GzipDecoder::ReadBits(int bit_count) {
  FF_RETURN_IF_ERROR(LoadBits(bit_count));
  const uint32_t bits = inflater_->read_in % (uint64_t{1} << bit_count);
  inflater_->read_in >>= bit_count;
  inflater_->read_in_length -= bit_count;
  return bits;
}

int GzipDecoder::CallInflater(const std::function<int(inflate_state*)>& function) {
  inflater_->next_in = GetInputPointer(unread_chunk_.bytes);
  inflater_->avail_in = unread_chunk_.bytes.size();
  const int result = function(inflater_.get());
  // After an error near the end of its input, ISA-L can leave a negative count.
  if (inflater_->avail_in > unread_chunk_.bytes.size()) inflater_->avail_in = 0;
  ConsumeBytes(unread_chunk_.bytes.size() - inflater_->avail_in);
  inflater_->next_in = inflater_->next_out = nullptr;  // A position must not depend on addresses.
  return result;
}

absl::Status GzipDecoder::MakeCorruptionError(const char* cause) const {
  return absl::DataLossError(
      absl::StrFormat("the file is corrupt: %s before byte %d", cause, stored_offset_));
}

// Consumes the rest of the file. As for gzip(1), only zero bytes can follow the last member.
absl::Status GzipDecoder::SkipPadding() {
  while (!unread_chunk_.bytes.empty()) {
    if (unread_chunk_.bytes.find_first_not_of('\0') != std::string_view::npos) {
      return MakeMissingHeaderError(stored_offset_);
    }
    FF_ASSIGN_OR_RETURN(unread_chunk_, read_chunk_());
  }
  phase_ = Phase::kFileEnd;
  return absl::OkStatus();
}

absl::Status GzipDecoder::ReadMemberHeader() {
  const uint64_t header_offset = stored_offset_;
  isal_inflate_reset(inflater_.get());
  extra_field_.resize(kMaxExtraFieldBytes);
  isal_gzip_header header{};
  header.extra = extra_field_.data();
  header.extra_buf_len = extra_field_.size();
  int result = ISAL_END_INPUT;
  while (result == ISAL_END_INPUT) {
    FF_RETURN_IF_ERROR(RequireBytes());
    result = CallInflater(
        [&header](inflate_state* inflater) { return isal_read_gzip_header(inflater, &header); });
  }
  if (result != ISAL_DECOMP_OK) return MakeMissingHeaderError(header_offset);
  member_.is_bgzf = header.extra_len >= 2 && header.extra[0] == 'B' && header.extra[1] == 'C';
  member_start_ = text_end_;
  phase_ = Phase::kBlockStart;
  return LoadBits(kBlockTypeBitCount);
}

absl::Status GzipDecoder::ReadMemberTrailer() {
  FF_RETURN_IF_ERROR(ReadBits(inflater_->read_in_length % 8).status());
  MemberTrailer trailer{.decoded = std::exchange(member_, {})};
  FF_ASSIGN_OR_RETURN(trailer.expected.checksum, ReadBits(32));
  FF_ASSIGN_OR_RETURN(trailer.expected.text_bytes, ReadBits(32));
  if (trailer.decoded.is_partial) {
    unverified_trailer_ = trailer;
  } else if (!trailer.IsValid()) {
    return MakeCorruptionError("gzip checksum mismatch");
  }
  last_bgzf_member_bytes_ = trailer.decoded.is_bgzf ? trailer.decoded.text_bytes : 0;
  phase_ = Phase::kMemberStart;
  return absl::OkStatus();
}

// ISA-L stops only after a final block, and then forgets its window.
void GzipDecoder::StartBlock() {
  const uint64_t bits = inflater_->read_in;
  const int32_t bit_count = inflater_->read_in_length;
  is_final_block_ = (bits & kFinalBlockBit) != 0;
  isal_inflate_reset(inflater_.get());
  const std::string_view window = GetWindow();
  isal_inflate_set_dict(inflater_.get(), GetInputPointer(window), window.size());
  inflater_->read_in = bits | kFinalBlockBit;
  inflater_->read_in_length = bit_count;
  phase_ = Phase::kInsideBlock;
}

absl::Status GzipDecoder::InflatePiece() {
  if (phase_ == Phase::kFileEnd) return absl::OkStatus();
  if (phase_ == Phase::kMemberStart) {
    FF_RETURN_IF_ERROR(FillChunk());
    if (!unread_chunk_.bytes.starts_with(kGzipMagicBytes.front())) return SkipPadding();
    FF_RETURN_IF_ERROR(ReadMemberHeader());
  }
  if (phase_ == Phase::kBlockStart) StartBlock();
  while (true) {
    auto* const piece = reinterpret_cast<uint8_t*>(text_->data() + text_end_);
    inflater_->next_out = piece;
    inflater_->avail_out = text_->size() - text_end_;
    const int result = CallInflater(isal_inflate);
    size_t piece_bytes = text_->size() - text_end_ - inflater_->avail_out;
    // For a match with an invalid distance, ISA-L counts bytes that it has not written.
    if (result == ISAL_INVALID_SYMBOL || result == ISAL_INVALID_LOOKBACK) {
      piece_bytes -= std::min<size_t>(piece_bytes, ISAL_DEF_MAX_MATCH);
    }
    text_end_ += piece_bytes;
    member_.text_bytes += piece_bytes;
    member_.checksum = crc32_gzip_refl(member_.checksum, piece, piece_bytes);
    if (result != ISAL_DECOMP_OK) return MakeCorruptionError("invalid gzip data");
    if (inflater_->block_state == ISAL_BLOCK_FINISH) break;
    if (piece_bytes > 0) return absl::OkStatus();
    FF_RETURN_IF_ERROR(RequireBytes());
  }
  phase_ = Phase::kBlockStart;
  return is_final_block_ ? ReadMemberTrailer() : LoadBits(kBlockTypeBitCount);
}

}  // namespace flockfork
