#include "tasks/payload_store.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

#include "base/file_io.h"
#include "cluster/guest_error.h"

namespace flockfork {
namespace {

// New pages cost as much processor time as their encryption, so blocks are reused.
constexpr size_t kMaxFreeBlockCount = 256;
// A Payload, and the entries for it in the tables of a queue and its scheduler.
constexpr uint64_t kEntryBytes = 320;
// Payloads share a file, which is deleted with the last of them.
constexpr uint64_t kFileBytes = uint64_t{64} << 20;

}  // namespace

void Payload::BlockUnmapper::operator()(std::byte* block) const { munmap(block, kBlockBytes); }

Payload::~Payload() {
  if (is_in_memory_) store_->ReleaseMemory(*this);
}

std::span<std::byte> Payload::GetBuffer(uint64_t offset, std::vector<std::byte>& scratch) const {
  const size_t size_bytes = std::min(kBlockBytes - offset % kBlockBytes, size_bytes_ - offset);
  if (!is_in_memory_) {
    scratch.resize(std::max(scratch.size(), size_bytes));
    return {scratch.data(), size_bytes};
  }
  const size_t index = offset / kBlockBytes;
  std::byte* block = index < blocks_.size() ? blocks_[index].get() : tail_.get();
  return {block + offset % kBlockBytes, size_bytes};
}

std::span<std::byte> Payload::GetWriteBuffer(std::vector<std::byte>& scratch) {
  return GetBuffer(written_bytes_, scratch);
}

void Payload::CommitWrite(std::span<const std::byte> bytes) {
  if (file_ != nullptr &&
      !WriteFullyAt(file_->GetFd(), file_offset_ + written_bytes_, bytes).ok()) {
    file_.reset();
  }
  written_bytes_ += bytes.size();
}

absl::StatusOr<std::span<const std::byte>> Payload::ReadBlock(
    uint64_t offset, std::vector<std::byte>& scratch) const {
  const std::span<std::byte> buffer = GetBuffer(offset, scratch);
  if (is_in_memory_) return buffer;
  FF_ASSIGN_OR_RETURN(const size_t size_bytes,
                      ReadFullyAt(file_->GetFd(), file_offset_ + offset, buffer));
  if (size_bytes == buffer.size()) return buffer;
  return absl::DataLossError(file_->GetPath().string() + " is truncated");
}

absl::Status Payload::AppendTo(std::string& destination) const {
  std::vector<std::byte> scratch;
  for (uint64_t offset = 0; offset < size_bytes_; offset += kBlockBytes) {
    FF_ASSIGN_OR_RETURN(const std::span<const std::byte> bytes, ReadBlock(offset, scratch));
    destination.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  return absl::OkStatus();
}

std::shared_ptr<Payload> PayloadStore::AllocatePayload(uint64_t size_bytes, bool is_required) {
  auto payload = std::make_shared<Payload>(shared_from_this(), size_bytes);
  payload->entry_charge_ = entry_account_.ForceCharge(kEntryBytes);
  if (!AllocateMemory(*payload, /*is_required=*/false) && !AllocateFileRange(*payload) &&
      is_required) {
    AllocateMemory(*payload, /*is_required=*/true);
  }
  return payload;
}

std::shared_ptr<Payload> PayloadStore::CopyPayload(std::string_view bytes, bool is_required) {
  std::shared_ptr<Payload> payload = AllocatePayload(bytes.size(), is_required);
  std::vector<std::byte> scratch;
  while (!bytes.empty() && payload->IsStored()) {
    const std::span<std::byte> buffer = payload->GetWriteBuffer(scratch);
    std::memcpy(buffer.data(), bytes.data(), buffer.size());
    payload->CommitWrite(buffer);
    bytes.remove_prefix(buffer.size());
  }
  return payload;
}

bool PayloadStore::HasSpace(uint64_t size_bytes) {
  if (!entry_account_.CanGrow()) return false;
  const absl::MutexLock lock(&mutex_);
  return (memory_bytes_ + size_bytes <= memory_limit_bytes_ && account_.TryCharge(size_bytes)) ||
         directory_.CheckDiskSpace(size_bytes).ok();
}

bool PayloadStore::AllocateMemory(Payload& payload, bool is_required) {
  const uint64_t size_bytes = payload.size_bytes_;
  {
    const absl::MutexLock lock(&mutex_);
    if (!is_required && memory_bytes_ + size_bytes > memory_limit_bytes_) return false;
    const uint64_t charged_bytes = size_bytes + sizeof payload;
    std::optional<BufferAccount::Charge> charge = is_required && size_bytes <= kMaxForcedBytes
                                                      ? account_.ForceCharge(charged_bytes)
                                                      : account_.TryCharge(charged_bytes);
    if (!charge) {
      free_blocks_.clear();
      return false;
    }
    payload.charge_ = *std::move(charge);
    memory_bytes_ += size_bytes;
  }
  while (payload.blocks_.size() < size_bytes / Payload::kBlockBytes) {
    Payload::Block block = AllocateBlock();
    if (block == nullptr) {
      ReleaseMemory(payload);
      return false;
    }
    payload.blocks_.push_back(std::move(block));
  }
  payload.tail_ = std::make_unique_for_overwrite<std::byte[]>(size_bytes % Payload::kBlockBytes);
  payload.is_in_memory_ = true;
  return true;
}

Payload::Block PayloadStore::AllocateBlock() {
  if (const absl::MutexLock lock(&mutex_); !free_blocks_.empty()) {
    Payload::Block block = std::move(free_blocks_.back().block);
    free_blocks_.pop_back();
    return block;
  }
  // Not from malloc, which would keep the memory after the job.
  void* address = mmap(nullptr, Payload::kBlockBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  madvise(address, Payload::kBlockBytes, MADV_DONTFORK);
  return Payload::Block(static_cast<std::byte*>(address));
}

void PayloadStore::ReleaseMemory(Payload& payload) {
  payload.charge_ = {};
  std::vector<Payload::Block> blocks = std::exchange(payload.blocks_, {});  // Outlives the lock.
  const absl::MutexLock lock(&mutex_);
  memory_bytes_ -= payload.size_bytes_;
  for (Payload::Block& block : blocks) {
    if (free_blocks_.size() == kMaxFreeBlockCount) break;
    free_blocks_.push_back({std::move(block), account_.ForceCharge(Payload::kBlockBytes)});
  }
}

bool PayloadStore::AllocateFileRange(Payload& payload) {
  if (!directory_.CheckDiskSpace(payload.size_bytes_).ok()) return false;
  const absl::MutexLock lock(&mutex_);
  std::shared_ptr<const TemporaryFile> file = current_file_.lock();
  if (file == nullptr || current_file_bytes_ + payload.size_bytes_ > kFileBytes) {
    absl::StatusOr<TemporaryFile> new_file = directory_.CreateFile();
    if (!new_file.ok()) return false;
    current_file_ = file = std::make_shared<const TemporaryFile>(*std::move(new_file));
    current_file_bytes_ = 0;
  }
  // Otherwise the disk could fill while the payload arrives, after its sender was promised space.
  const auto reserve_range = [&, offset = static_cast<off_t>(current_file_bytes_)] {
    const auto size_bytes = static_cast<off_t>(std::max<uint64_t>(payload.size_bytes_, 1));
    return absl::ErrnoToStatus(posix_fallocate(file->GetFd(), offset, size_bytes), "fallocate");
  };
  if (!directory_.WriteWithinLimit(payload.size_bytes_, reserve_range).ok()) return false;
  payload.file_ = std::move(file);
  payload.file_offset_ = current_file_bytes_;
  current_file_bytes_ += payload.size_bytes_;
  return true;
}

absl::Status MakeNoSpaceError(const std::string& host_name, const char* kind, uint64_t task_id,
                              uint64_t size_bytes) {
  return MakeGuestError(
      ENOSPC,
      absl::StrFormat("host %s has neither memory nor disk space for the %d bytes of %s of task %d",
                      host_name, size_bytes, kind, task_id));
}

}  // namespace flockfork
