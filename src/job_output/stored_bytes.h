// Byte strings that are in a job file, or if they are small, in the message that names them.
#pragma once

#include <zstd.h>

#include <memory>

#include "job_files/job_file_client.h"
#include "proto/map_output.pb.h"

namespace flockfork {

// Up to this size, a file would cost a small job more time than the transfer does.
inline constexpr size_t kMaxInlineBytes = 128 << 10;

uint64_t ComputeDigest(std::string_view bytes);

// Builds one inline string from pieces of any size.
class StoredBytesEncoder {
 public:
  static constexpr size_t kChunkBytes = 1 << 20;

  explicit StoredBytesEncoder(bool should_compress) : should_compress_(should_compress) {}

  void AppendBytes(std::string_view bytes);
  size_t GetStoredBytes() const { return result_.inline_data().size(); }
  proto::StoredBytes FinishBytes();

 private:
  void EncodeChunk();

  const bool should_compress_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{nullptr, ZSTD_freeCCtx};
  std::string chunk_;
  proto::StoredBytes result_;
};

proto::StoredBytes EncodeBytes(std::string_view bytes, bool should_compress);

// The result has only the chunks that it needs.
proto::StoredBytes SliceBytes(const proto::StoredBytes& bytes, uint64_t offset,
                              uint64_t size_bytes);

// True for equal strings that were encoded and sliced alike, wherever they are stored.
bool HaveEqualDigests(const proto::StoredBytes& first, const proto::StoredBytes& second);

uint64_t CountChunkBytes(const proto::StoredBytes& bytes);

// Moves `bytes` to the end of `file`, which it creates if necessary. They stay inline if they are
// small, and if this host's disk cannot take them.
void MoveToJobFile(proto::StoredBytes& bytes, const JobFileClient& client,
                   std::optional<JobFile>& file);

// Fills `destination`, which has bytes.size_bytes(). A corrupt file counts as a missing one.
absl::Status LoadBytes(const proto::StoredBytes& bytes, std::span<char> destination,
                       const JobFileClient& client, const JobFileReadOptions& options);
absl::StatusOr<std::string> LoadBytes(const proto::StoredBytes& bytes, const JobFileClient& client,
                                      const JobFileReadOptions& options = {});
absl::StatusOr<std::string> LoadPart(const proto::WriteRequest& request,
                                     const JobFileClient& client,
                                     const JobFileReadOptions& options);

proto::TaskSummary::Failure DescribeFailure(const absl::Status& error, const JobFileLosses& losses);

}  // namespace flockfork
