#include "results/replica_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/file_io.h"
#include "base/page.h"
#include "metrics/metrics.h"

namespace flockfork {
namespace {

constexpr uint64_t kWritebackBytes = 8 << 20;

}  // namespace

std::string GetReplicaFileName(uint32_t clone_id, const std::string& digest) {
  return absl::StrCat("result-", clone_id, "-", absl::BytesToHexString(digest));
}

std::optional<uint32_t> ParseReplicaFileName(const std::string& file_name) {
  const std::vector<absl::string_view> parts = absl::StrSplit(file_name, '-');
  uint32_t clone_id = 0;
  if (parts.size() != 3 || parts[0] != "result" || !absl::SimpleAtoi(parts[1], &clone_id)) {
    return std::nullopt;
  }
  return clone_id;
}

bool IsReplicaObsolete(const proto::ForkTombstone& tombstone, uint32_t clone_id,
                       const DataDirectory::Entry& file) {
  if (!file.is_confirmed) return std::ranges::count(tombstone.result_clone_ids(), clone_id) > 0;
  const auto prefix = tombstone.digest_prefixes().find(clone_id);
  return prefix != tombstone.digest_prefixes().end() &&
         file.name.starts_with(GetReplicaFileName(clone_id, prefix->second));
}

proto::ResultReference MakeResultReference(const std::string& fork_id, uint32_t clone_id,
                                           proto::ResultRecord record) {
  proto::ResultReference result;
  result.mutable_key()->set_fork_id(fork_id);
  result.mutable_key()->set_clone_id(clone_id);
  *result.mutable_record() = std::move(record);
  return result;
}

absl::StatusOr<ReplicaWriter> ReplicaWriter::Create(const DataDirectory& directory,
                                                    proto::CloneKey key, uint64_t min_size_bytes) {
  FF_RETURN_IF_ERROR(directory.CheckDiskSpace(GetSizeWithChecksums(min_size_bytes)));
  FF_ASSIGN_OR_RETURN(TemporaryFile file, directory.CreateFile());
  return ReplicaWriter(directory, std::move(key), std::move(file));
}

ReplicaWriter::ReplicaWriter(const DataDirectory& directory, proto::CloneKey key,
                             TemporaryFile file)
    : directory_(&directory), key_(std::move(key)), file_(std::move(file)) {
  FF_CHECK(EVP_DigestInit_ex(digest_.get(), EVP_sha256(), nullptr) == 1);
}

absl::Status ReplicaWriter::AppendChunk(EncodedChunk chunk) {
  FF_ASSIGN_OR_RETURN(const auto bytes, decoder_.Decode(chunk));
  return AppendChunk(chunk, bytes);
}

absl::Status ReplicaWriter::AppendChunk(EncodedChunk chunk, std::span<const std::byte> bytes) {
  if (bytes.empty() || bytes.size() > kChunkBytes || size_bytes_ % kChunkBytes != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "cannot append %d bytes to a replica of %d bytes", bytes.size(), size_bytes_));
  }
  // The digest covers the decoded bytes, so that it does not depend on the compressor.
  const uint64_t chunk_index = chunk_end_offsets_.size();
  std::vector<uint64_t> checksums = ComputeChecksums(chunk_index, bytes);
  FF_CHECK(EVP_DigestUpdate(digest_.get(), checksums.data(), std::span(checksums).size_bytes()) ==
           1);
  size_bytes_ += bytes.size();
  // Only its smaller size marks a chunk as compressed in the file.
  if (chunk.data.size() < bytes.size()) {
    bytes = chunk.data;
    checksums = ComputeChecksums(chunk_index, bytes);
    format_version_ = ReplicaHeader::kCompressedVersion;
  }
  // CommitReplica appends the table of chunks.
  const uint64_t table_bytes = std::span(chunk_end_offsets_).size_bytes();
  FF_RETURN_IF_ERROR(directory_->WriteWithinLimit(
      GetSizeWithChecksums(bytes.size()) + table_bytes,
      [&] { return WriteBlocks(file_.GetFd(), file_bytes_, bytes, checksums); }));
  file_bytes_ += GetSizeWithChecksums(bytes.size());
  chunk_end_offsets_.push_back(file_bytes_);
  if (size_bytes_ % kWritebackBytes == 0) {
    // Starts the disk now, so that the final fsync has little left to do. It reports any error.
    sync_file_range(file_.GetFd(), 0, static_cast<off_t>(RoundDown(file_bytes_, kPageSize)),
                    SYNC_FILE_RANGE_WRITE);
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ResultRecord> ReplicaWriter::CommitReplica() {
  std::array<unsigned char, sizeof(ReplicaHeader::digest)> digest{};
  FF_CHECK(EVP_DigestUpdate(digest_.get(), &size_bytes_, sizeof size_bytes_) == 1);
  FF_CHECK(EVP_DigestFinal_ex(digest_.get(), digest.data(), nullptr) == 1);
  proto::ResultRecord record;
  record.set_size_bytes(size_bytes_);
  record.set_digest(digest.data(), digest.size());

  if (format_version_ == ReplicaHeader::kCompressedVersion) {
    FF_RETURN_IF_ERROR(
        WriteFullyAt(file_.GetFd(), file_bytes_, std::as_bytes(std::span(chunk_end_offsets_))));
  }
  const ReplicaHeader header = MakeReplicaHeader(record, format_version_);
  FF_RETURN_IF_ERROR(WriteFullyAt(file_.GetFd(), 0, std::as_bytes(std::span(&header, 1))));
  // Before the rename, which may replace a replica that has been acknowledged.
  if (fsync(file_.GetFd()) != 0) return MakeErrnoError("cannot fsync a replica");
  FF_RETURN_IF_ERROR(directory_->PublishFile(file_, key_.fork_id(),
                                             GetReplicaFileName(key_.clone_id(), record.digest())));
  FF_RETURN_IF_ERROR(directory_->SyncNames(key_.fork_id()));
  GetMetrics().stored_result_bytes.Increment(static_cast<double>(size_bytes_));
  return record;
}

absl::Status ConfirmReplicaFile(const DataDirectory& directory,
                                const proto::ResultReference& result) {
  return directory.ConfirmFile(
      result.key().fork_id(),
      GetReplicaFileName(result.key().clone_id(), result.record().digest()));
}

absl::Status ReadReplicaFile(const DataDirectory& directory, const proto::ResultReference& result,
                             uint64_t offset, uint64_t size, const ChunkConsumer& consume) {
  const uint64_t result_bytes = result.record().size_bytes();
  if (offset > result_bytes || size > result_bytes - offset) {
    return absl::OutOfRangeError(absl::StrFormat(
        "%d bytes at offset %d exceed a result of %d bytes", size, offset, result_bytes));
  }
  const std::string name = GetReplicaFileName(result.key().clone_id(), result.record().digest());
  const auto report_damage = [&](const absl::Status& cause) {
    directory.ReportDamage({result.key().fork_id(), name});
    if (!absl::IsNotFound(cause)) GetMetrics().corrupt_replicas.Increment();
    return absl::DataLossError(absl::IsNotFound(cause)
                                   ? "the replica is missing"
                                   : absl::StrCat("the replica is corrupt: ", cause.message()));
  };
  const auto file = directory.OpenFile(result.key().fork_id(), name);
  if (!file.ok())
    return absl::IsNotFound(file.status()) ? report_damage(file.status()) : file.status();
  absl::StatusOr<ReplicaReader> reader = ReplicaReader::Open(file->Get(), result.record());
  if (!reader.ok()) return report_damage(reader.status());

  ChunkDecoder decoder;
  for (const uint64_t end = offset + size; offset < end;) {
    absl::StatusOr<EncodedChunk> chunk = reader->ReadChunk(offset / kChunkBytes);
    if (!chunk.ok()) return report_damage(chunk.status());
    const uint64_t chunk_offset = RoundDown(offset, kChunkBytes);
    const uint64_t chunk_end = std::min(result_bytes, chunk_offset + kChunkBytes);
    if (offset > chunk_offset || end < chunk_end) {
      const auto bytes = decoder.Decode(*chunk);
      if (!bytes.ok()) return report_damage(bytes.status());
      chunk =
          EncodedChunk{bytes->subspan(offset - chunk_offset, std::min(end, chunk_end) - offset)};
    }
    FF_RETURN_IF_ERROR(consume(*chunk));
    offset = chunk_end;
  }
  return absl::OkStatus();
}

}  // namespace flockfork
