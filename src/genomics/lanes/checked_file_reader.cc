#include "genomics/lanes/checked_file_reader.h"

#include <isa-l/crc64.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_io.h"
#include "checkpoint/files/file_writers.h"

namespace flockfork {
namespace {

constexpr size_t kBlockBytes = size_t{64} << 10;

}  // namespace

absl::Status MakeModifiedFileError() {
  return absl::FailedPreconditionError("the file was modified while flockfork map was reading it");
}

CheckedFileReader::CheckedFileReader(int fd, uint64_t size_bytes)
    : fd_(fd), size_bytes_(size_bytes) {
  // Without a writer, the work can wait for the first read. Each read reports a failure.
  if (MayHaveHiddenWriters(fd_, GetFileSystemKind(fd_), /*is_private_description=*/true)) {
    StartOnce().IgnoreError();
  }
}

absl::StatusOr<size_t> CheckedFileReader::ReadRange(uint64_t offset, std::span<char> buffer) const {
  FF_RETURN_IF_ERROR(StartOnce());
  if (checksums_.empty()) return ReadFullyAt(fd_, offset, std::as_writable_bytes(buffer));
  std::vector<char> block;
  size_t byte_count = 0;
  while (byte_count < buffer.size() && offset < size_bytes_) {
    FF_RETURN_IF_ERROR(ReadUnchangedBlock(offset / kBlockBytes, block));
    const std::span<const char> bytes = std::span(block).subspan(offset % kBlockBytes);
    const size_t copied_bytes = std::min(bytes.size(), buffer.size() - byte_count);
    std::ranges::copy(bytes.first(copied_bytes), buffer.subspan(byte_count).begin());
    byte_count += copied_bytes;
    offset += copied_bytes;
  }
  return byte_count;
}

absl::Status CheckedFileReader::CheckAllBlocks() const {
  FF_RETURN_IF_ERROR(StartOnce());
  std::vector<char> block;
  for (size_t block_index = 0; block_index < checksums_.size(); ++block_index) {
    FF_RETURN_IF_ERROR(ReadUnchangedBlock(block_index, block));
  }
  return absl::OkStatus();
}

absl::Status CheckedFileReader::StartOnce() const {
  absl::call_once(once_, [this] { start_status_ = Start(); });
  return start_status_;
}

absl::Status CheckedFileReader::Start() const {
  const FileSystemKind kind = GetFileSystemKind(fd_);
  if (kind != FileSystemKind::kInMemory) {
    // Writeback protects the pages in all mappings. Its failure does not make the file unreadable.
    if (MayHaveHiddenWriters(fd_, kind, /*is_private_description=*/true)) fdatasync(fd_);
    return absl::OkStatus();
  }
  std::vector<char> block;
  for (size_t block_index = 0; block_index * kBlockBytes < size_bytes_; ++block_index) {
    FF_ASSIGN_OR_RETURN(checksums_.emplace_back(), ReadBlock(block_index, block));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> CheckedFileReader::ReadBlock(size_t block_index,
                                                      std::vector<char>& block) const {
  const uint64_t offset = block_index * kBlockBytes;
  block.resize(std::min<uint64_t>(kBlockBytes, size_bytes_ - offset));
  FF_ASSIGN_OR_RETURN(const size_t byte_count,
                      ReadFullyAt(fd_, offset, std::as_writable_bytes(std::span(block))));
  if (byte_count != block.size()) return MakeModifiedFileError();
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(block.data()), block.size());
}

absl::Status CheckedFileReader::ReadUnchangedBlock(size_t block_index,
                                                   std::vector<char>& block) const {
  FF_ASSIGN_OR_RETURN(const uint64_t checksum, ReadBlock(block_index, block));
  return checksum == checksums_[block_index] ? absl::OkStatus() : MakeModifiedFileError();
}

}  // namespace flockfork
