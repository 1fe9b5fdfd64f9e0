// One replica of a result in the data directory.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "proto/results.pb.h"
#include "results/chunk_codec.h"
#include "results/data_directory.h"
#include "results/replica_format.h"

namespace flockfork {

// The digest in the name keeps a superseded attempt from overwriting the committed result.
std::string GetReplicaFileName(uint32_t clone_id, const std::string& digest);
// Returns the clone ID, or std::nullopt if `file_name` is not that of a replica.
std::optional<uint32_t> ParseReplicaFileName(const std::string& file_name);
// True if `tombstone` accounts for the replica `file`. It accounts for a confirmed one only if it
// names its digest, because it can derive from a backup of etcd that lacks the commit.
bool IsReplicaObsolete(const proto::ForkTombstone& tombstone, uint32_t clone_id,
                       const DataDirectory::Entry& file);

proto::ResultReference MakeResultReference(const std::string& fork_id, uint32_t clone_id,
                                           proto::ResultRecord record);

absl::StatusOr<UniqueFd> OpenReplicaFile(const DataDirectory& directory,
                                         const proto::ResultReference& result);

// Leaves no file unless CommitReplica succeeds. After an error the writer must be discarded.
class ReplicaWriter {
 public:
  // Returns ResourceExhausted unless the disk has room for one chunk. The size of the file is not
  // known in advance, because chunks can be compressed.
  static absl::StatusOr<ReplicaWriter> Create(const DataDirectory& directory, proto::CloneKey key,
                                              proto::ResultRecord::DigestKind digest_kind);

  // `chunk` must decode to kChunkBytes, or to at least one byte if it is the last. Returns
  // ResourceExhausted if it would leave less than min_free_disk_mib.
  absl::Status AppendChunk(EncodedChunk chunk);
  absl::Status AppendHashedChunk(const HashedChunk& chunk);
  std::string ComputeDigest() const { return hasher_.MakeRecord().digest(); }
  // Returns the size and the digest once the file and its name are durable.
  absl::StatusOr<proto::ResultRecord> CommitReplica();

 private:
  ReplicaWriter(const DataDirectory& directory, proto::CloneKey key, TemporaryFile file,
                proto::ResultRecord::DigestKind digest_kind);

  const DataDirectory* directory_;
  proto::CloneKey key_;
  TemporaryFile file_;
  ResultHasher hasher_;
  ChunkDecoder decoder_;
  uint64_t file_bytes_ = sizeof(ReplicaHeader);
  uint32_t format_version_ = ReplicaHeader::kPlainVersion;
  std::vector<uint64_t> chunk_end_offsets_;
};

// Serves VerifyReplica. Calls `on_progress` with an empty chunk after each one that it has read.
absl::Status VerifyReplicaFile(const DataDirectory& directory, const proto::ResultReference& result,
                               proto::VerifyReplicaRequest::Mode mode,
                               const ChunkConsumer& on_progress);

// Passes bytes [offset, offset + size) of this host's replica of `result` to `consume`, in verified
// chunks. Those that the range covers whole keep their stored encoding. The range must lie within
// the result; an empty one checks only the header and the file size. A missing, unreadable or
// corrupt replica gives DataLoss and a damage report. The first read of a file of format 1 or 2
// verifies all of it, and meanwhile passes empty chunks as a sign of progress.
absl::Status ReadReplicaFile(const DataDirectory& directory, const proto::ResultReference& result,
                             uint64_t offset, uint64_t size, const ChunkConsumer& consume);

// Decodes the chunks of this host's replica from `offset`, a multiple of kChunkBytes, into
// `destination`, as far as they fit whole. Returns the number of bytes. It verifies the checksums
// but not the hashes, so it is for contents with digests of their own. It reports no damage: after
// an error or a mismatch, the caller uses ReadReplicaFile.
absl::StatusOr<size_t> DecodeReplicaChunks(const DataDirectory& directory,
                                           const proto::ResultReference& result, uint64_t offset,
                                           std::span<std::byte> destination);

// Passes the unverified bytes [offset, offset + size) of the replica's file to `consume`, as far as
// the file has them. Unreadable ones are zeros.
absl::Status ReadReplicaFileBytes(const DataDirectory& directory,
                                  const proto::ResultReference& result, uint64_t offset,
                                  uint64_t size, const ChunkConsumer& consume);

}  // namespace flockfork
