// The layout of a replica file. docs/stored-formats.md specifies it.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <span>
#include <vector>

#include "proto/records.pb.h"
#include "results/chunk_codec.h"
#include "results/chunk_hash_cache.h"

namespace flockfork {

inline constexpr size_t kReplicaBlockBytes = 64 << 10;

struct ReplicaHeader {
  static constexpr uint32_t kPlainVersion = 1;
  static constexpr uint32_t kCompressedVersion = 2;  // The file ends with a table of its chunks.
  static constexpr uint32_t kHashedVersion = 3;      // Their hashes precede that table.

  std::array<char, 8> magic = {'F', 'F', 'R', 'E', 'S', 'U', 'L', 'T'};
  uint32_t format_version = kPlainVersion;
  uint32_t block_bytes = kReplicaBlockBytes;
  uint64_t size_bytes = 0;
  std::array<char, 32> digest = {};

  bool operator==(const ReplicaHeader&) const = default;
};
static_assert(sizeof(ReplicaHeader) == 56);

ReplicaHeader MakeReplicaHeader(const proto::ResultRecord& record, uint32_t format_version);

// Returns the size of `size_bytes` of data in blocks with their checksums.
uint64_t GetSizeWithChecksums(uint64_t size_bytes);

uint64_t ComputeBlockChecksum(uint64_t chunk_index, size_t block_index,
                              std::span<const std::byte> block);
// Returns the checksum of each block of `data`, which belongs to chunk `chunk_index`.
std::vector<uint64_t> ComputeChecksums(uint64_t chunk_index, std::span<const std::byte> data);

// Writes the blocks of `data` at `file_offset`, each followed by its entry of `checksums`.
absl::Status WriteBlocks(int fd, uint64_t file_offset, std::span<const std::byte> data,
                         std::span<const uint64_t> checksums);

ChunkHash ComputeChunkHash(std::span<const std::byte> bytes);

// One chunk in both forms.
struct HashedChunk {
  EncodedChunk encoded;
  std::span<const std::byte> bytes;
  ChunkHash hash{};
};

// The result is valid as long as that of `decoder`.
absl::StatusOr<HashedChunk> HashChunk(EncodedChunk chunk, ChunkDecoder& decoder);

// Computes the digest of a result. It covers the decoded bytes, and so does not depend on the
// compressor.
class ResultHasher {
 public:
  explicit ResultHasher(proto::ResultRecord::DigestKind kind) : kind_(kind) {}

  void AppendChunk(const HashedChunk& chunk);
  uint64_t GetSize() const { return size_bytes_; }
  const std::vector<ChunkHash>& GetChunkHashes() const { return chunk_hashes_; }
  // Returns the size, the digest and its kind.
  proto::ResultRecord MakeRecord() const;

 private:
  proto::ResultRecord::DigestKind kind_;
  uint64_t size_bytes_ = 0;
  std::vector<ChunkHash> chunk_hashes_;
  std::vector<uint64_t> checksums_;  // Only for BLOCK_CHECKSUMS.
};

// Returns the size, the digest and its kind that the header of `fd` states, without verifying them.
absl::StatusOr<proto::ResultRecord> ReadHeaderRecord(int fd);

// Reads the chunks of one file and verifies their checksums. Every error means that the file is
// damaged.
class ReplicaReader {
 public:
  // Checks the header and the file size against `record`. `fd` must outlive the reader.
  static absl::StatusOr<ReplicaReader> Open(int fd, const proto::ResultRecord& record);

  // The result is valid until the next call.
  absl::StatusOr<EncodedChunk> ReadChunk(uint64_t chunk_index);
  // Requires kHashedVersion. Verifies the hashes against the digest.
  absl::StatusOr<std::vector<ChunkHash>> ReadChunkHashes() const;

 private:
  ReplicaReader(int fd, const ReplicaHeader& header, uint64_t file_bytes)
      : fd_(fd), header_(header), file_bytes_(file_bytes) {}

  uint64_t GetChunkCount() const;
  uint64_t GetTableBytes() const;
  uint64_t GetHashBytes() const;
  // For the index after the last chunk, returns the end of that chunk.
  absl::StatusOr<uint64_t> ReadChunkOffset(uint64_t chunk_index) const;

  int fd_;
  ReplicaHeader header_;
  uint64_t file_bytes_;
  ChunkBuffer buffer_;
};

}  // namespace flockfork
