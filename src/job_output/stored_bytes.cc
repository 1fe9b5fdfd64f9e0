#include "job_output/stored_bytes.h"

#include <isa-l.h>

#include <algorithm>

#include "base/spool_file.h"

namespace flockfork {
namespace {

constexpr int kCompressionLevel = 1;
// Holds a task's output. Each growth of a string would copy it into new pages.
constexpr size_t kReservedBytes = 16 << 20;

using Chunk = proto::StoredBytes::Chunk;

// Returns false if `data`, the stored chunks of `bytes`, is corrupt.
bool DecodeChunks(const proto::StoredBytes& bytes, std::string_view data,
                  std::span<char> destination) {
  std::string buffer;
  uint64_t skipped_bytes = bytes.skipped_bytes();
  for (const Chunk& chunk : bytes.chunks()) {
    std::string_view content = data.substr(0, chunk.stored_bytes());
    data.remove_prefix(content.size());
    if (ComputeDigest(content) != chunk.digest()) return false;
    const size_t size_bytes = std::min(chunk.size_bytes() - skipped_bytes, destination.size());
    if (chunk.stored_bytes() < chunk.size_bytes()) {
      buffer.resize(size_bytes == chunk.size_bytes() ? 0 : chunk.size_bytes());
      if (ZSTD_decompress(buffer.empty() ? destination.data() : buffer.data(), chunk.size_bytes(),
                          content.data(), content.size()) != chunk.size_bytes()) {
        return false;
      }
      content = buffer;
    }
    content.copy(destination.data(), size_bytes, std::exchange(skipped_bytes, 0));
    destination = destination.subspan(size_bytes);
  }
  return destination.empty();
}

}  // namespace

uint64_t ComputeDigest(std::string_view bytes) {
  return crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

void StoredBytesEncoder::AppendBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view prefix = bytes.substr(0, kChunkBytes - chunk_.size());
    chunk_ += prefix;
    bytes.remove_prefix(prefix.size());
    if (chunk_.size() == kChunkBytes) EncodeChunk();
  }
}

proto::StoredBytes StoredBytesEncoder::FinishBytes() {
  if (!chunk_.empty()) EncodeChunk();
  return std::move(result_);
}

void StoredBytesEncoder::EncodeChunk() {
  std::string& data = *result_.mutable_inline_data();
  const size_t offset = data.size();
  if (offset == 0 && chunk_.size() == kChunkBytes) data.reserve(kReservedBytes);
  if (should_compress_) {
    if (context_ == nullptr) context_.reset(ZSTD_createCCtx());
    FF_CHECK(context_ != nullptr);
    data.resize(offset + chunk_.size() - 1);  // A larger frame is an error.
    const size_t frame_bytes = ZSTD_compressCCtx(context_.get(), &data[offset], chunk_.size() - 1,
                                                 chunk_.data(), chunk_.size(), kCompressionLevel);
    data.resize(offset + (ZSTD_isError(frame_bytes) != 0 ? 0 : frame_bytes));
  }
  if (data.size() == offset) data += chunk_;
  Chunk& chunk = *result_.add_chunks();
  chunk.set_size_bytes(chunk_.size());
  chunk.set_stored_bytes(data.size() - offset);
  chunk.set_digest(ComputeDigest(std::string_view(data).substr(offset)));
  result_.set_size_bytes(result_.size_bytes() + chunk_.size());
  chunk_.clear();
}

proto::StoredBytes EncodeBytes(std::string_view bytes, bool should_compress) {
  StoredBytesEncoder encoder(should_compress);
  encoder.AppendBytes(bytes);
  return encoder.FinishBytes();
}

proto::StoredBytes SliceBytes(const proto::StoredBytes& bytes, uint64_t offset,
                              uint64_t size_bytes) {
  FF_CHECK(size_bytes <= bytes.size_bytes() && offset <= bytes.size_bytes() - size_bytes);
  proto::StoredBytes slice;
  if (size_bytes == 0) return slice;
  auto chunk = bytes.chunks().begin();
  uint64_t data_offset = 0;
  for (offset += bytes.skipped_bytes(); offset >= chunk->size_bytes(); ++chunk) {
    offset -= chunk->size_bytes();
    data_offset += chunk->stored_bytes();
  }
  slice.set_skipped_bytes(offset);
  slice.set_size_bytes(size_bytes);
  for (uint64_t covered_bytes = 0; covered_bytes < offset + size_bytes; ++chunk) {
    *slice.add_chunks() = *chunk;
    covered_bytes += chunk->size_bytes();
  }
  if (bytes.has_file()) {
    *slice.mutable_file() = bytes.file();
    slice.set_file_offset(bytes.file_offset() + data_offset);
  } else {
    slice.set_inline_data(bytes.inline_data().substr(data_offset, CountChunkBytes(slice)));
  }
  return slice;
}

bool HaveEqualDigests(const proto::StoredBytes& first, const proto::StoredBytes& second) {
  return first.size_bytes() == second.size_bytes() &&
         first.skipped_bytes() == second.skipped_bytes() &&
         std::ranges::equal(first.chunks(), second.chunks(), {}, &Chunk::digest, &Chunk::digest);
}

uint64_t CountChunkBytes(const proto::StoredBytes& bytes) {
  uint64_t total_bytes = 0;
  for (const Chunk& chunk : bytes.chunks()) total_bytes += chunk.stored_bytes();
  return total_bytes;
}

void MoveToJobFile(proto::StoredBytes& bytes, const JobFileClient& client,
                   std::optional<JobFile>& file) {
  if (bytes.inline_data().size() <= kMaxInlineBytes) return;
  if (!file.has_value()) {
    absl::StatusOr<JobFile> new_file = client.CreateFile();
    if (!new_file.ok()) return;
    file = *std::move(new_file);
  }
  SetMinFreeDiskBytes(file->min_free_disk_bytes);
  const off_t offset = lseek(file->fd.Get(), 0, SEEK_END);
  if (offset < 0 || !WriteToSpoolFile(file->fd.Get(), bytes.inline_data()).ok()) return;
  *bytes.mutable_file() = file->name;
  bytes.set_file_offset(offset);
  std::string().swap(*bytes.mutable_inline_data());
}

absl::Status LoadBytes(const proto::StoredBytes& bytes, std::span<char> destination,
                       const JobFileClient& client, const JobFileReadOptions& options) {
  if (!bytes.has_file()) {
    return DecodeChunks(bytes, bytes.inline_data(), destination)
               ? absl::OkStatus()
               : absl::InternalError("the inline bytes of a task do not have their digest");
  }
  proto::JobFileExtent extent;
  *extent.mutable_file() = bytes.file();
  extent.set_offset(bytes.file_offset());
  extent.set_size_bytes(CountChunkBytes(bytes));
  const auto data = std::make_unique_for_overwrite<char[]>(extent.size_bytes());
  FF_RETURN_IF_ERROR(client.ReadExtents({&extent, 1}, {data.get(), extent.size_bytes()}, options));
  if (DecodeChunks(bytes, {data.get(), extent.size_bytes()}, destination)) return absl::OkStatus();
  if (options.losses != nullptr) options.losses->missing_file_ids.insert(bytes.file().file_id());
  return absl::DataLossError(absl::StrFormat("the job's file %016x on %s is corrupt",
                                             bytes.file().file_id(), bytes.file().host()));
}

absl::StatusOr<std::string> LoadBytes(const proto::StoredBytes& bytes, const JobFileClient& client,
                                      const JobFileReadOptions& options) {
  std::string content(bytes.size_bytes(), '\0');
  FF_RETURN_IF_ERROR(LoadBytes(bytes, content, client, options));
  return content;
}

absl::StatusOr<std::string> LoadPart(const proto::WriteRequest& request,
                                     const JobFileClient& client,
                                     const JobFileReadOptions& options) {
  uint64_t size_bytes = 0;
  for (const proto::StoredBytes& piece : request.pieces()) size_bytes += piece.size_bytes();
  std::string content(size_bytes, '\0');
  std::span<char> destination = content;
  for (const proto::StoredBytes& piece : request.pieces()) {
    FF_RETURN_IF_ERROR(LoadBytes(piece, destination.first(piece.size_bytes()), client, options));
    destination = destination.subspan(piece.size_bytes());
  }
  return content;
}

proto::TaskSummary::Failure DescribeFailure(const absl::Status& error,
                                            const JobFileLosses& losses) {
  proto::TaskSummary::Failure failure;
  failure.set_message(std::string(error.message()));
  for (const std::string& host : losses.unreachable_hosts) failure.add_unreachable_hosts(host);
  for (const uint64_t file_id : losses.missing_file_ids) failure.add_lost_file_ids(file_id);
  return failure;
}

}  // namespace flockfork
