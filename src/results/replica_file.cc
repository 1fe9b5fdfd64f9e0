#include "results/replica_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/page.h"
#include "metrics/metrics.h"

namespace flockfork {
namespace {

constexpr uint64_t kWritebackBytes = 8 << 20;
constexpr size_t kMinCachedHashCount = 1024;

absl::Status CheckIsResponsive(const DataDirectory& directory) {
  if (!directory.IsStalled()) return absl::OkStatus();
  return absl::UnavailableError("the disk has not responded for disk_timeout_seconds");
}

// One read of this host's replica.
class ReplicaRead {
 public:
  ReplicaRead(const DataDirectory& directory, const proto::ResultReference& result,
              const ChunkConsumer& consume)
      : directory_(directory),
        record_(result.record()),
        key_(result.key().fork_id(), GetReplicaFileName(result.key().clone_id(), record_.digest())),
        consume_(consume) {}

  absl::Status ReadRange(uint64_t offset, uint64_t end) {
    const auto file = directory_.OpenFile(key_.first, key_.second);
    // A lack of descriptors or memory says nothing about the file.
    if (absl::IsResourceExhausted(file.status())) return file.status();
    if (!file.ok()) return ReportDamage(file.status());
    absl::StatusOr<ReplicaReader> reader = ReplicaReader::Open(file->Get(), record_);
    if (!reader.ok()) return ReportDamage(reader.status());
    if (offset == end) return absl::OkStatus();

    FF_ASSIGN_OR_RETURN(const SharedChunkHashes hashes, LoadChunkHashes(*reader, offset));
    while (offset < end) {
      FF_ASSIGN_OR_RETURN(const HashedChunk chunk, ReadChunk(*reader, offset / kChunkBytes));
      if (chunk.hash != (*hashes)[offset / kChunkBytes]) {
        return ReportDamage(absl::DataLossError(absl::StrCat("wrong hash at offset ", offset)));
      }
      auto bytes = chunk.bytes.subspan(offset % kChunkBytes);
      bytes = bytes.first(std::min(bytes.size(), end - offset));
      FF_RETURN_IF_ERROR(
          consume_(bytes.size() == chunk.bytes.size() ? chunk.encoded : EncodedChunk{bytes}));
      offset += bytes.size();
    }
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<HashedChunk> ReadChunk(ReplicaReader& reader, uint64_t chunk_index) {
    const absl::StatusOr<EncodedChunk> chunk = reader.ReadChunk(chunk_index);
    if (!chunk.ok()) return ReportDamage(chunk.status());
    absl::StatusOr<HashedChunk> hashed_chunk = HashChunk(*chunk, decoder_);
    if (!hashed_chunk.ok()) return ReportDamage(hashed_chunk.status());
    return hashed_chunk;
  }

  absl::StatusOr<SharedChunkHashes> LoadChunkHashes(ReplicaReader& reader, uint64_t offset) {
    ChunkHashCache& cache = directory_.GetChunkHashCache();
    SharedChunkHashes hashes = cache.FindHashes(key_);
    if (record_.digest_kind() != proto::ResultRecord::BLOCK_CHECKSUMS) {
      // An audit starts at offset 0, and must also find damaged hashes in the file.
      if (hashes != nullptr && offset > 0) return hashes;
      auto stored_hashes = reader.ReadChunkHashes();
      if (!stored_hashes.ok()) return ReportDamage(stored_hashes.status());
      hashes = std::make_shared<std::vector<ChunkHash>>(*std::move(stored_hashes));
      if (hashes->size() >= kMinCachedHashCount) cache.AddHashes(key_, hashes);
      return hashes;
    }
    if (hashes != nullptr) return hashes;
    // Only the whole file can be checked against this kind of digest.
    ResultHasher hasher(record_.digest_kind());
    while (hasher.GetSize() < record_.size_bytes()) {
      FF_ASSIGN_OR_RETURN(const auto chunk, ReadChunk(reader, hasher.GetSize() / kChunkBytes));
      hasher.AppendChunk(chunk);
      FF_RETURN_IF_ERROR(consume_({}));
    }
    if (hasher.MakeRecord().digest() != record_.digest()) {
      return ReportDamage(absl::DataLossError("the contents do not match the digest"));
    }
    hashes = std::make_shared<std::vector<ChunkHash>>(hasher.GetChunkHashes());
    cache.AddHashes(key_, hashes);
    return hashes;
  }

  absl::Status ReportDamage(const absl::Status& cause) const {
    directory_.ReportDamage(key_);
    if (absl::IsNotFound(cause)) return absl::DataLossError("the replica is missing");
    GetMetrics().corrupt_replicas.Increment();
    return absl::DataLossError(absl::StrCat("the replica is corrupt: ", cause.message()));
  }

  const DataDirectory& directory_;
  const proto::ResultRecord& record_;
  const DataDirectory::FileKey key_;
  const ChunkConsumer& consume_;
  ChunkDecoder decoder_;
};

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

absl::StatusOr<UniqueFd> OpenReplicaFile(const DataDirectory& directory,
                                         const proto::ResultReference& result) {
  return directory.OpenFile(result.key().fork_id(),
                            GetReplicaFileName(result.key().clone_id(), result.record().digest()));
}

absl::StatusOr<ReplicaWriter> ReplicaWriter::Create(const DataDirectory& directory,
                                                    proto::CloneKey key,
                                                    proto::ResultRecord::DigestKind digest_kind) {
  FF_RETURN_IF_ERROR(CheckIsResponsive(directory));
  FF_RETURN_IF_ERROR(directory.CheckDiskSpace(GetSizeWithChecksums(kChunkBytes)));
  if (digest_kind != proto::ResultRecord::BLOCK_CHECKSUMS) {
    FF_RETURN_IF_ERROR(directory.RaiseFormatVersion());
  }
  FF_ASSIGN_OR_RETURN(TemporaryFile file, directory.CreateFile());
  return ReplicaWriter(directory, std::move(key), std::move(file), digest_kind);
}

ReplicaWriter::ReplicaWriter(const DataDirectory& directory, proto::CloneKey key,
                             TemporaryFile file, proto::ResultRecord::DigestKind digest_kind)
    : directory_(&directory), key_(std::move(key)), file_(std::move(file)), hasher_(digest_kind) {}

absl::Status ReplicaWriter::AppendChunk(EncodedChunk chunk) {
  FF_ASSIGN_OR_RETURN(const HashedChunk hashed_chunk, HashChunk(chunk, decoder_));
  return AppendHashedChunk(hashed_chunk);
}

absl::Status ReplicaWriter::AppendHashedChunk(const HashedChunk& chunk) {
  std::span<const std::byte> bytes = chunk.bytes;
  if (bytes.empty() || bytes.size() > kChunkBytes || hasher_.GetSize() % kChunkBytes != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "cannot append %d bytes to a replica of %d bytes", bytes.size(), hasher_.GetSize()));
  }
  hasher_.AppendChunk(chunk);
  // Only its smaller size marks a chunk as compressed in the file.
  if (chunk.encoded.data.size() < bytes.size()) {
    bytes = chunk.encoded.data;
    format_version_ = ReplicaHeader::kCompressedVersion;
  }
  const std::vector<uint64_t> checksums = ComputeChecksums(chunk_end_offsets_.size(), bytes);
  // CommitReplica appends the hashes and the table of chunks.
  const uint64_t table_bytes = chunk_end_offsets_.size() * (sizeof(ChunkHash) + sizeof(uint64_t));
  FF_RETURN_IF_ERROR(directory_->WriteWithinLimit(
      GetSizeWithChecksums(bytes.size()) + table_bytes,
      [&] { return WriteBlocks(file_.GetFd(), file_bytes_, bytes, checksums); }));
  file_bytes_ += GetSizeWithChecksums(bytes.size());
  chunk_end_offsets_.push_back(file_bytes_);
  if (hasher_.GetSize() % kWritebackBytes == 0) {
    // Starts the disk now, so that the final fsync has little left to do. It reports any error.
    sync_file_range(file_.GetFd(), 0, static_cast<off_t>(RoundDown(file_bytes_, kPageSize)),
                    SYNC_FILE_RANGE_WRITE);
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ResultRecord> ReplicaWriter::CommitReplica() {
  proto::ResultRecord record = hasher_.MakeRecord();
  if (record.digest_kind() != proto::ResultRecord::BLOCK_CHECKSUMS) {
    format_version_ = ReplicaHeader::kHashedVersion;
    const auto hashes = std::as_bytes(std::span(hasher_.GetChunkHashes()));
    FF_RETURN_IF_ERROR(WriteFullyAt(file_.GetFd(), file_bytes_, hashes));
    file_bytes_ += hashes.size();
  }
  if (format_version_ != ReplicaHeader::kPlainVersion) {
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
  GetMetrics().stored_result_bytes.Increment(static_cast<double>(record.size_bytes()));
  return record;
}

absl::Status VerifyReplicaFile(const DataDirectory& directory, const proto::ResultReference& result,
                               proto::VerifyReplicaRequest::Mode mode,
                               const ChunkConsumer& on_progress) {
  const std::string& fork_id = result.key().fork_id();
  const std::string file_name =
      GetReplicaFileName(result.key().clone_id(), result.record().digest());
  FF_RETURN_IF_ERROR(CheckIsResponsive(directory));  // A hung publication blocks the next call.
  directory.CancelDeletion(fork_id, file_name);  // In each mode, the caller relies on the replica.
  const bool reads_chunks = mode == proto::VerifyReplicaRequest::CONFIRM_AND_READ;
  FF_RETURN_IF_ERROR(ReadReplicaFile(directory, result, 0,
                                     reads_chunks ? result.record().size_bytes() : 0,
                                     [&](EncodedChunk) { return on_progress({}); }));
  if (mode == proto::VerifyReplicaRequest::CHECK_HEADER) return absl::OkStatus();
  return directory.ConfirmFile(fork_id, file_name);
}

absl::Status ReadReplicaFile(const DataDirectory& directory, const proto::ResultReference& result,
                             uint64_t offset, uint64_t size, const ChunkConsumer& consume) {
  const uint64_t result_bytes = result.record().size_bytes();
  if (offset > result_bytes || size > result_bytes - offset) {
    return absl::OutOfRangeError(absl::StrFormat(
        "%d bytes at offset %d exceed a result of %d bytes", size, offset, result_bytes));
  }
  FF_RETURN_IF_ERROR(CheckIsResponsive(directory));
  return ReplicaRead(directory, result, consume).ReadRange(offset, offset + size);
}

absl::StatusOr<size_t> DecodeReplicaChunks(const DataDirectory& directory,
                                           const proto::ResultReference& result, uint64_t offset,
                                           std::span<std::byte> destination) {
  FF_CHECK(offset % kChunkBytes == 0);
  FF_RETURN_IF_ERROR(CheckIsResponsive(directory));
  FF_ASSIGN_OR_RETURN(const UniqueFd file, OpenReplicaFile(directory, result));
  FF_ASSIGN_OR_RETURN(auto reader, ReplicaReader::Open(file.Get(), result.record()));
  ChunkDecoder decoder;
  size_t total_bytes = 0;
  for (const uint64_t end = result.record().size_bytes(); offset < end; offset += kChunkBytes) {
    const size_t chunk_bytes = std::min(kChunkBytes, end - offset);
    if (total_bytes + chunk_bytes > destination.size()) break;
    FF_ASSIGN_OR_RETURN(const EncodedChunk chunk, reader.ReadChunk(offset / kChunkBytes));
    FF_RETURN_IF_ERROR(decoder.DecodeInto(chunk, destination.subspan(total_bytes)).status());
    total_bytes += chunk_bytes;
  }
  return total_bytes;
}

absl::Status ReadReplicaFileBytes(const DataDirectory& directory,
                                  const proto::ResultReference& result, uint64_t offset,
                                  uint64_t size, const ChunkConsumer& consume) {
  FF_RETURN_IF_ERROR(CheckIsResponsive(directory));
  const absl::StatusOr<UniqueFd> file = OpenReplicaFile(directory, result);
  if (!file.ok())
    return absl::IsResourceExhausted(file.status()) ? file.status() : absl::OkStatus();
  ChunkBuffer buffer;
  while (size > 0) {
    // One block at a time, so that a bad sector costs no other.
    const auto bytes =
        buffer.GetBytes().first(std::min(size, GetSizeWithChecksums(kReplicaBlockBytes)));
    std::ranges::fill(bytes, std::byte{0});
    const size_t byte_count = ReadFullyAt(file->Get(), offset, bytes).value_or(bytes.size());
    if (byte_count == 0) break;
    FF_RETURN_IF_ERROR(consume({bytes.first(byte_count)}));
    offset += byte_count;
    size -= byte_count;
  }
  return absl::OkStatus();
}

}  // namespace flockfork
