// One replica of a result on disk. docs/stored-formats.md specifies the file.
#pragma once

#include <absl/status/statusor.h>
#include <openssl/evp.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "proto/results.pb.h"
#include "results/chunk_codec.h"
#include "results/data_directory.h"

namespace flockfork {

inline constexpr size_t kReplicaBlockBytes = 64 << 10;

// The digest in the name keeps a superseded attempt from overwriting the committed result.
std::string GetReplicaFileName(uint32_t clone_id, const std::string& digest);
// Returns the clone ID, or std::nullopt if `file_name` is not that of a replica.
std::optional<uint32_t> ParseReplicaFileName(const std::string& file_name);

proto::StoredResult MakeStoredResult(const std::string& fork_id, uint32_t clone_id,
                                     proto::ResultRecord record);

// Leaves no file unless Commit succeeds. After an error the writer must be discarded.
class ReplicaWriter {
 public:
  // Returns ResourceExhausted unless the disk has room for `min_size_bytes`.
  static absl::StatusOr<ReplicaWriter> Create(const DataDirectory& directory, proto::CloneKey key,
                                              uint64_t min_size_bytes);

  // `bytes` is at most kChunkBytes, and a multiple of kReplicaBlockBytes unless it is the last.
  absl::Status Append(std::span<const std::byte> bytes);
  // Returns the size and the digest once the file and its name are durable.
  absl::StatusOr<proto::ResultRecord> Commit();

 private:
  ReplicaWriter(const DataDirectory& directory, proto::CloneKey key, TemporaryFile file);

  const DataDirectory* directory_;
  proto::CloneKey key_;
  TemporaryFile file_;
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> digest_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  uint64_t size_bytes_ = 0;
};

// Passes bytes [offset, offset + size) of this host's replica of `result` to `consume`, in verified
// pieces of at most kChunkBytes. The range must lie within the result; an empty one checks only the
// header and the file size. A missing or corrupt replica gives DataLoss and a damage report.
absl::Status ReadReplicaFile(const DataDirectory& directory, const proto::StoredResult& result,
                             uint64_t offset, uint64_t size, const ByteConsumer& consume);

}  // namespace flockfork
