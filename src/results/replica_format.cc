#include "results/replica_format.h"

#include <isa-l/crc64.h>
#include <openssl/sha.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "base/file_io.h"

namespace flockfork {
namespace {

constexpr size_t kBlocksPerChunk = kChunkBytes / kReplicaBlockBytes;
constexpr size_t kChecksumBytes = sizeof(uint64_t);

uint64_t CountUnits(uint64_t size_bytes, uint64_t unit_bytes) {
  return (size_bytes + unit_bytes - 1) / unit_bytes;
}

std::span<const std::byte> GetBlock(std::span<const std::byte> data, size_t index) {
  const std::span<const std::byte> remainder = data.subspan(index * kReplicaBlockBytes);
  return remainder.first(std::min(remainder.size(), kReplicaBlockBytes));
}

// Applies preadv or pwritev to the blocks of `data` and their checksums, interleaved as in the
// file. Returns whether all bytes were transferred.
bool TransferBlocks(ssize_t (*transfer)(int, const iovec*, int, off_t), int fd,
                    uint64_t file_offset, std::span<const std::byte> data,
                    std::span<const uint64_t> checksums) {
  std::vector<iovec> parts;
  for (size_t index = 0; index < checksums.size(); ++index) {
    const std::span<const std::byte> block = GetBlock(data, index);
    parts.push_back({const_cast<std::byte*>(block.data()), block.size()});
    parts.push_back({const_cast<uint64_t*>(&checksums[index]), kChecksumBytes});
  }
  return std::cmp_equal(
      transfer(fd, parts.data(), static_cast<int>(parts.size()), static_cast<off_t>(file_offset)),
      GetSizeWithChecksums(data.size()));
}

template <typename Value>
absl::StatusOr<Value> ReadValue(int fd, uint64_t file_offset) {
  Value value{};
  FF_ASSIGN_OR_RETURN(const size_t byte_count,
                      ReadFullyAt(fd, file_offset, std::as_writable_bytes(std::span(&value, 1))));
  if (byte_count == sizeof value) return value;
  return absl::DataLossError("wrong file size");
}

// `summary` holds the hashes of all chunks, or the checksums of all blocks.
std::string ComputeDigest(std::span<const std::byte> summary, uint64_t size_bytes) {
  std::string input(reinterpret_cast<const char*>(summary.data()), summary.size());
  input.append(reinterpret_cast<const char*>(&size_bytes), sizeof size_bytes);
  const ChunkHash hash = ComputeChunkHash(std::as_bytes(std::span(input)));
  return {hash.begin(), hash.end()};
}

}  // namespace

ChunkHash ComputeChunkHash(std::span<const std::byte> bytes) {
  ChunkHash hash{};
  FF_CHECK(SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                  hash.data()) != nullptr);
  return hash;
}

absl::StatusOr<HashedChunk> HashChunk(EncodedChunk chunk, ChunkDecoder& decoder) {
  FF_ASSIGN_OR_RETURN(const auto bytes, decoder.Decode(chunk));
  return HashedChunk{chunk, bytes, ComputeChunkHash(bytes)};
}

void ResultHasher::AppendChunk(const HashedChunk& chunk) {
  if (kind_ == proto::ResultRecord::BLOCK_CHECKSUMS) {
    std::ranges::copy(ComputeChecksums(chunk_hashes_.size(), chunk.bytes),
                      std::back_inserter(checksums_));
  }
  chunk_hashes_.push_back(chunk.hash);
  size_bytes_ += chunk.bytes.size();
}

proto::ResultRecord ResultHasher::MakeRecord() const {
  proto::ResultRecord record;
  record.set_size_bytes(size_bytes_);
  record.set_digest_kind(kind_);
  record.set_digest(ComputeDigest(kind_ == proto::ResultRecord::BLOCK_CHECKSUMS
                                      ? std::as_bytes(std::span(checksums_))
                                      : std::as_bytes(std::span(chunk_hashes_)),
                                  size_bytes_));
  return record;
}

ReplicaHeader MakeReplicaHeader(const proto::ResultRecord& record, uint32_t format_version) {
  ReplicaHeader header{.format_version = format_version, .size_bytes = record.size_bytes()};
  record.digest().copy(header.digest.data(), header.digest.size());
  return header;
}

uint64_t GetSizeWithChecksums(uint64_t size_bytes) {
  return size_bytes + CountUnits(size_bytes, kReplicaBlockBytes) * kChecksumBytes;
}

uint64_t ComputeBlockChecksum(uint64_t chunk_index, size_t block_index,
                              std::span<const std::byte> block) {
  // The block's index is the initial value, so a misplaced block fails too.
  return crc64_ecma_refl(chunk_index * kBlocksPerChunk + block_index,
                         reinterpret_cast<const unsigned char*>(block.data()), block.size());
}

std::vector<uint64_t> ComputeChecksums(uint64_t chunk_index, std::span<const std::byte> data) {
  std::vector<uint64_t> checksums(CountUnits(data.size(), kReplicaBlockBytes));
  for (size_t index = 0; index < checksums.size(); ++index) {
    checksums[index] = ComputeBlockChecksum(chunk_index, index, GetBlock(data, index));
  }
  return checksums;
}

absl::Status WriteBlocks(int fd, uint64_t file_offset, std::span<const std::byte> data,
                         std::span<const uint64_t> checksums) {
  errno = ENOSPC;  // The cause of a short write to a regular file.
  if (TransferBlocks(pwritev, fd, file_offset, data, checksums)) return absl::OkStatus();
  return MakeErrnoError("cannot write a replica at offset %d", file_offset);
}

absl::StatusOr<proto::ResultRecord> ReadHeaderRecord(int fd) {
  FF_ASSIGN_OR_RETURN(const auto header, ReadValue<ReplicaHeader>(fd, 0));
  proto::ResultRecord record;
  record.set_size_bytes(header.size_bytes);
  record.set_digest(header.digest.data(), header.digest.size());
  if (header.format_version == ReplicaHeader::kHashedVersion) {
    record.set_digest_kind(proto::ResultRecord::CHUNK_HASHES);
  }
  return record;
}

absl::StatusOr<ReplicaReader> ReplicaReader::Open(int fd, const proto::ResultRecord& record) {
  FF_ASSIGN_OR_RETURN(const auto header, ReadValue<ReplicaHeader>(fd, 0));
  const auto has_version = [&](uint32_t version) {
    return header == MakeReplicaHeader(record, version);
  };
  if (record.digest_kind() == proto::ResultRecord::BLOCK_CHECKSUMS
          ? !has_version(ReplicaHeader::kPlainVersion) &&
                !has_version(ReplicaHeader::kCompressedVersion)
          : !has_version(ReplicaHeader::kHashedVersion)) {
    return absl::DataLossError("wrong header");
  }
  struct stat status {};
  if (fstat(fd, &status) != 0) return MakeErrnoError("fstat failed");
  ReplicaReader reader(fd, header, status.st_size);
  FF_ASSIGN_OR_RETURN(const uint64_t end_offset, reader.ReadChunkOffset(reader.GetChunkCount()));
  if (end_offset + reader.GetHashBytes() + reader.GetTableBytes() != reader.file_bytes_) {
    return absl::DataLossError("wrong file size");
  }
  return reader;
}

absl::StatusOr<EncodedChunk> ReplicaReader::ReadChunk(uint64_t chunk_index) {
  const uint64_t offset = chunk_index * kChunkBytes;
  const uint64_t decoded_bytes = std::min(kChunkBytes, header_.size_bytes - offset);
  FF_ASSIGN_OR_RETURN(const uint64_t start, ReadChunkOffset(chunk_index));
  FF_ASSIGN_OR_RETURN(const uint64_t end, ReadChunkOffset(chunk_index + 1));
  if (end < start || end - start <= kChecksumBytes ||
      end - start > GetSizeWithChecksums(decoded_bytes)) {
    return absl::DataLossError(absl::StrCat("wrong table entry for offset ", offset));
  }
  std::vector<uint64_t> checksums(CountUnits(end - start, kReplicaBlockBytes + kChecksumBytes));
  const std::span<std::byte> data =
      buffer_.GetBytes().first(end - start - checksums.size() * kChecksumBytes);
  errno = ENODATA;
  if (!TransferBlocks(preadv, fd_, start, data, checksums)) {
    return MakeErrnoError("cannot read at offset %d", offset);
  }
  if (checksums != ComputeChecksums(chunk_index, data)) {
    return absl::DataLossError(absl::StrCat("wrong checksum at offset ", offset));
  }
  // A wrong table entry can also cut a chunk between two intact blocks.
  const EncodedChunk chunk{data, /*is_compressed=*/data.size() < decoded_bytes};
  if (chunk.is_compressed &&
      (ZSTD_findFrameCompressedSize(data.data(), data.size()) != data.size() ||
       GetDecodedSize(chunk).value_or(0) != decoded_bytes)) {
    return absl::DataLossError(absl::StrCat("incomplete chunk at offset ", offset));
  }
  return chunk;
}

absl::StatusOr<std::vector<ChunkHash>> ReplicaReader::ReadChunkHashes() const {
  std::vector<ChunkHash> hashes(GetChunkCount());
  const auto bytes = std::as_writable_bytes(std::span(hashes));
  FF_RETURN_IF_ERROR(
      ReadFullyAt(fd_, file_bytes_ - GetTableBytes() - GetHashBytes(), bytes).status());
  if (std::ranges::equal(ComputeDigest(bytes, header_.size_bytes), header_.digest)) return hashes;
  return absl::DataLossError("the hashes of the chunks do not match the digest");
}

uint64_t ReplicaReader::GetHashBytes() const {
  const bool has_hashes = header_.format_version == ReplicaHeader::kHashedVersion;
  return has_hashes ? GetChunkCount() * sizeof(ChunkHash) : 0;
}

uint64_t ReplicaReader::GetChunkCount() const {
  return CountUnits(header_.size_bytes, kChunkBytes);
}

uint64_t ReplicaReader::GetTableBytes() const {
  const bool has_table = header_.format_version != ReplicaHeader::kPlainVersion;
  return has_table ? GetChunkCount() * sizeof(uint64_t) : 0;
}

absl::StatusOr<uint64_t> ReplicaReader::ReadChunkOffset(uint64_t chunk_index) const {
  if (chunk_index == 0 || GetTableBytes() == 0) {
    return sizeof(ReplicaHeader) +
           GetSizeWithChecksums(std::min(chunk_index * kChunkBytes, header_.size_bytes));
  }
  return ReadValue<uint64_t>(fd_,
                             file_bytes_ - GetTableBytes() + (chunk_index - 1) * sizeof(uint64_t));
}

}  // namespace flockfork
