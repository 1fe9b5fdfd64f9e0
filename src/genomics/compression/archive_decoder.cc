#include "genomics/compression/archive_decoder.h"

#include <absl/strings/match.h>
#include <archive.h>

namespace flockfork {

bool HasArchiveSignature(std::string_view prefix) {
  const bool is_skippable_zstd_frame = prefix.find("\x2a\x4d\x18") == 1;
  return prefix.starts_with("BZh") || prefix.starts_with("\xfd\x37zX") ||
         prefix.starts_with("\x28\xb5\x2f\xfd") || is_skippable_zstd_frame;
}

ArchiveDecoder::ArchiveDecoder(ChunkReader read_chunk)
    : read_chunk_(std::move(read_chunk)), archive_(archive_read_new()) {
  deferred_error_ = OpenArchive();
}

ArchiveDecoder::~ArchiveDecoder() { archive_read_free(archive_); }

absl::StatusOr<std::string_view> ArchiveDecoder::ReadText(std::span<char> buffer) {
  size_t total_bytes = 0;
  while (total_bytes < buffer.size() && deferred_error_.ok()) {
    deferred_error_ = FillText();
    if (unread_text_.empty()) break;
    const size_t byte_count = unread_text_.copy(&buffer[total_bytes], buffer.size() - total_bytes);
    unread_text_.remove_prefix(byte_count);
    total_bytes += byte_count;
  }
  if (total_bytes == 0) FF_RETURN_IF_ERROR(deferred_error_);
  return std::string_view(buffer.data(), total_bytes);
}

uint64_t ArchiveDecoder::GetStoredOffset() const {
  // libarchive counts an uncompressed chunk only when the next one is requested.
  return IsCompressed() ? archive_filter_bytes(archive_, -1) : read_byte_count_;
}

bool ArchiveDecoder::IsCompressed() const { return archive_filter_count(archive_) != 1; }

ssize_t ArchiveDecoder::ReadChunk(const void** data) {
  absl::StatusOr<SharedBytes> chunk = read_chunk_();
  read_status_.Update(chunk.status());
  if (!chunk.ok()) return ARCHIVE_FATAL;
  chunk_ = *std::move(chunk);
  read_byte_count_ += chunk_.bytes.size();
  *data = chunk_.bytes.data();
  return std::ssize(chunk_.bytes);
}

absl::Status ArchiveDecoder::OpenArchive() {
  archive_read_support_filter_bzip2(archive_);
  archive_read_support_filter_xz(archive_);
  archive_read_support_filter_zstd(archive_);
  archive_read_support_format_empty(archive_);
  archive_read_support_format_raw(archive_);
  const auto read_chunk = [](archive*, void* decoder, const void** data) {
    return static_cast<ArchiveDecoder*>(decoder)->ReadChunk(data);
  };
  if (archive_read_open(archive_, this, nullptr, read_chunk, nullptr) != ARCHIVE_OK) {
    return MakeDecodingError();
  }
  archive_entry* entry = nullptr;
  const int result = archive_read_next_header(archive_, &entry);
  has_ended_ = result == ARCHIVE_EOF;
  return result == ARCHIVE_OK || has_ended_ ? absl::OkStatus() : MakeDecodingError();
}

// Leaves unread_text_ empty only at the end of the file and after an error.
absl::Status ArchiveDecoder::FillText() {
  const void* data = nullptr;
  while (unread_text_.empty() && !has_ended_) {
    size_t size = 0;
    la_int64_t offset = 0;
    const int result = archive_read_data_block(archive_, &data, &size, &offset);
    has_ended_ = result == ARCHIVE_EOF;
    if (has_ended_) break;
    if (result != ARCHIVE_OK) return MakeDecodingError();
    unread_text_ = {static_cast<const char*>(data), size};
  }
  // libarchive ignores what follows a bzip2 stream, such as a further one with a damaged header.
  if (has_ended_ && (ReadChunk(&data) > 0 || GetStoredOffset() < read_byte_count_)) {
    return absl::DataLossError(absl::StrFormat(
        "the file is corrupt, or other data was appended to it at byte %d", GetStoredOffset()));
  }
  return read_status_;
}

absl::Status ArchiveDecoder::MakeDecodingError() const {
  FF_RETURN_IF_ERROR(read_status_);
  const char* const cause = archive_error_string(archive_);
  // libarchive passes on zstd's message, and has no option for the window size.
  if (cause != nullptr && absl::StrContains(cause, "Frame requires too much memory")) {
    return absl::OutOfRangeError(
        "the file has a zstd window above the limit of 128 MiB; convert it with `zstd -dc "
        "--long=31`");
  }
  return absl::DataLossError(absl::StrCat("the file is truncated or corrupt: ",
                                          cause != nullptr ? cause : "decompression failed"));
}

}  // namespace flockfork
