#include "results/replica_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <isa-l/crc64.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>

#include "base/file_io.h"
#include "base/page.h"
#include "metrics/metrics.h"

namespace flockfork {
namespace {

constexpr size_t kBlocksPerChunk = kChunkBytes / kReplicaBlockBytes;
constexpr uint64_t kWritebackBytes = 8 << 20;

struct Header {
  std::array<char, 8> magic = {'F', 'F', 'R', 'E', 'S', 'U', 'L', 'T'};
  uint32_t format_version = 1;
  uint32_t block_bytes = kReplicaBlockBytes;
  uint64_t size_bytes = 0;
  std::array<char, 32> digest = {};

  bool operator==(const Header&) const = default;
};
static_assert(sizeof(Header) == 56);

Header MakeHeader(const proto::ResultRecord& record) {
  Header header{.size_bytes = record.size_bytes()};
  record.digest().copy(header.digest.data(), header.digest.size());
  return header;
}

uint64_t CountBlocks(uint64_t size_bytes) {
  return RoundUp(size_bytes, kReplicaBlockBytes) / kReplicaBlockBytes;
}

// Also the file offset of the block that starts at result offset `size_bytes`.
off_t GetFileSize(uint64_t size_bytes) {
  return static_cast<off_t>(sizeof(Header) + size_bytes +
                            CountBlocks(size_bytes) * sizeof(uint64_t));
}

// The blocks of one chunk with their checksums, interleaved as in the file.
class BlockVector {
 public:
  BlockVector(uint64_t offset, std::span<const std::byte> bytes)
      : offset_(offset), bytes_(bytes), block_count_(CountBlocks(bytes.size())) {
    for (size_t index = 0; index < block_count_; ++index) {
      const std::span<const std::byte> block = GetBlock(index);
      parts_[2 * index] = {const_cast<std::byte*>(block.data()), block.size()};
      parts_[2 * index + 1] = {&checksums_[index], sizeof(uint64_t)};
    }
  }

  absl::Status WriteBlocks(int fd) {
    for (size_t index = 0; index < block_count_; ++index)
      checksums_[index] = ComputeChecksum(index);
    errno = ENOSPC;  // The cause of a short write to a regular file.
    if (Transfer(pwritev, fd)) return absl::OkStatus();
    return MakeErrnoError("cannot write a replica at offset %d", offset_);
  }

  absl::Status ReadBlocks(int fd) {
    errno = ENODATA;
    if (!Transfer(preadv, fd)) return MakeErrnoError("cannot read at offset %d", offset_);
    for (size_t index = 0; index < block_count_; ++index) {
      if (checksums_[index] == ComputeChecksum(index)) continue;
      return absl::DataLossError(
          absl::StrCat("wrong checksum at offset ", offset_ + index * kReplicaBlockBytes));
    }
    return absl::OkStatus();
  }

  std::span<const uint64_t> GetChecksums() const { return {checksums_.data(), block_count_}; }

 private:
  std::span<const std::byte> GetBlock(size_t index) const {
    const std::span<const std::byte> remainder = bytes_.subspan(index * kReplicaBlockBytes);
    return remainder.first(std::min(remainder.size(), kReplicaBlockBytes));
  }

  // The block's index in the file is the initial value, so a misplaced block fails too.
  uint64_t ComputeChecksum(size_t index) const {
    const std::span<const std::byte> block = GetBlock(index);
    return crc64_ecma_refl(offset_ / kReplicaBlockBytes + index,
                           reinterpret_cast<const unsigned char*>(block.data()), block.size());
  }

  bool Transfer(ssize_t (*transfer)(int, const iovec*, int, off_t), int fd) const {
    const off_t start = GetFileSize(offset_);
    return transfer(fd, parts_.data(), static_cast<int>(2 * block_count_), start) ==
           GetFileSize(offset_ + bytes_.size()) - start;
  }

  uint64_t offset_;
  std::span<const std::byte> bytes_;
  size_t block_count_;
  std::array<uint64_t, kBlocksPerChunk> checksums_{};
  std::array<iovec, 2 * kBlocksPerChunk> parts_{};
};

absl::Status CheckHeader(int fd, const proto::ResultRecord& record) {
  Header header;
  FF_RETURN_IF_ERROR(ReadFullyAt(fd, 0, std::as_writable_bytes(std::span(&header, 1))).status());
  struct stat file_status {};
  if (header != MakeHeader(record) || fstat(fd, &file_status) != 0 ||
      file_status.st_size != GetFileSize(record.size_bytes())) {
    return absl::DataLossError("wrong header or file size");
  }
  return absl::OkStatus();
}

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

proto::StoredResult MakeStoredResult(const std::string& fork_id, uint32_t clone_id,
                                     proto::ResultRecord record) {
  proto::StoredResult result;
  result.mutable_key()->set_fork_id(fork_id);
  result.mutable_key()->set_clone_id(clone_id);
  *result.mutable_record() = std::move(record);
  return result;
}

absl::StatusOr<ReplicaWriter> ReplicaWriter::Create(const DataDirectory& directory,
                                                    proto::CloneKey key, uint64_t min_size_bytes) {
  FF_ASSIGN_OR_RETURN(TemporaryFile file, directory.CreateFile(GetFileSize(min_size_bytes)));
  return ReplicaWriter(directory, std::move(key), std::move(file));
}

ReplicaWriter::ReplicaWriter(const DataDirectory& directory, proto::CloneKey key,
                             TemporaryFile file)
    : directory_(&directory), key_(std::move(key)), file_(std::move(file)) {
  FF_CHECK(EVP_DigestInit_ex(digest_.get(), EVP_sha256(), nullptr) == 1);
}

absl::Status ReplicaWriter::Append(std::span<const std::byte> bytes) {
  if (bytes.size() > kChunkBytes || size_bytes_ % kReplicaBlockBytes != 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "cannot append %d bytes to a replica of %d bytes", bytes.size(), size_bytes_));
  }
  BlockVector blocks(size_bytes_, bytes);
  FF_RETURN_IF_ERROR(blocks.WriteBlocks(file_.GetFd()));
  const std::span<const uint64_t> checksums = blocks.GetChecksums();
  FF_CHECK(EVP_DigestUpdate(digest_.get(), checksums.data(), checksums.size_bytes()) == 1);
  size_bytes_ += bytes.size();
  if (size_bytes_ % kWritebackBytes == 0) {
    // Starts the disk now, so that the final fsync has little left to do. It reports any error.
    sync_file_range(file_.GetFd(), 0, GetFileSize(size_bytes_) / kPageSize * kPageSize,
                    SYNC_FILE_RANGE_WRITE);
  }
  return absl::OkStatus();
}

absl::StatusOr<proto::ResultRecord> ReplicaWriter::Commit() {
  std::array<unsigned char, sizeof(Header::digest)> digest{};
  FF_CHECK(EVP_DigestUpdate(digest_.get(), &size_bytes_, sizeof size_bytes_) == 1);
  FF_CHECK(EVP_DigestFinal_ex(digest_.get(), digest.data(), nullptr) == 1);
  proto::ResultRecord record;
  record.set_size_bytes(size_bytes_);
  record.set_digest(digest.data(), digest.size());

  // Append leaves the file position at 0.
  const Header header = MakeHeader(record);
  FF_RETURN_IF_ERROR(WriteFully(file_.GetFd(), std::as_bytes(std::span(&header, 1))));
  // Before the rename, which may replace a replica that has been acknowledged.
  if (fsync(file_.GetFd()) != 0) return MakeErrnoError("cannot fsync a replica");
  FF_RETURN_IF_ERROR(directory_->PublishFile(file_, key_.fork_id(),
                                             GetReplicaFileName(key_.clone_id(), record.digest())));
  FF_RETURN_IF_ERROR(directory_->SyncNames(key_.fork_id()));
  GetMetrics().stored_result_bytes.Increment(static_cast<double>(size_bytes_));
  return record;
}

absl::Status ReadReplicaFile(const DataDirectory& directory, const proto::StoredResult& result,
                             uint64_t offset, uint64_t size, const ByteConsumer& consume) {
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
  if (auto status = CheckHeader(file->Get(), result.record()); !status.ok()) {
    return report_damage(status);
  }

  ChunkBuffer buffer;
  const uint64_t end = offset + size;
  const uint64_t block_end = std::min(result_bytes, RoundUp(end, kReplicaBlockBytes));
  while (offset < end) {
    const uint64_t start = RoundDown(offset, kReplicaBlockBytes);
    const auto bytes = buffer.GetBytes().first(std::min(kChunkBytes, block_end - start));
    if (auto status = BlockVector(start, bytes).ReadBlocks(file->Get()); !status.ok()) {
      return report_damage(status);
    }
    const uint64_t piece_end = std::min(end, start + bytes.size());
    FF_RETURN_IF_ERROR(consume(bytes.subspan(offset - start, piece_end - offset)));
    offset = piece_end;
  }
  return absl::OkStatus();
}

}  // namespace flockfork
