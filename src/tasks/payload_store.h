// Holds the inputs and outputs of tasks in the daemon, in accounted memory or on disk.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cluster/member/buffer_account.h"
#include "results/data_directory.h"

namespace flockfork {

class PayloadStore;

// Bytes that one thread writes once, in order, and that any thread can read afterwards. The methods
// use the caller's `scratch` buffer for a payload on disk.
class Payload {
 public:
  static constexpr size_t kBlockBytes = 256 << 10;

  Payload(std::shared_ptr<PayloadStore> store, uint64_t size_bytes)
      : store_(std::move(store)), size_bytes_(size_bytes) {}
  Payload(const Payload&) = delete;
  ~Payload();

  // Returns a payload that drops what is written to it.
  static std::shared_ptr<Payload> CreateDiscarding(uint64_t size_bytes) {
    return std::make_shared<Payload>(nullptr, size_bytes);
  }

  uint64_t GetSize() const { return size_bytes_; }
  uint64_t GetWrittenBytes() const { return written_bytes_; }
  // False if the bytes were dropped, for lack of space or after an error of the disk.
  bool IsStored() const { return is_in_memory_ || file_ != nullptr; }

  // Returns the buffer for the next bytes, which is empty once the payload is complete.
  std::span<std::byte> GetWriteBuffer(std::vector<std::byte>& scratch);
  // `bytes` is the start of the last result of GetWriteBuffer.
  void CommitWrite(std::span<const std::byte> bytes);

  // Returns the bytes from `offset` to the end of their block. Requires IsStored.
  absl::StatusOr<std::span<const std::byte>> ReadBlock(uint64_t offset,
                                                       std::vector<std::byte>& scratch) const;
  absl::Status AppendTo(std::string& destination) const;

 private:
  friend class PayloadStore;
  struct BlockUnmapper {
    void operator()(std::byte* block) const;
  };
  using Block = std::unique_ptr<std::byte, BlockUnmapper>;

  std::span<std::byte> GetBuffer(uint64_t offset, std::vector<std::byte>& scratch) const;

  const std::shared_ptr<PayloadStore> store_;
  const uint64_t size_bytes_;
  uint64_t written_bytes_ = 0;
  BufferAccount::Charge entry_charge_;

  bool is_in_memory_ = false;
  BufferAccount::Charge charge_;
  std::vector<Block> blocks_;
  std::unique_ptr<std::byte[]> tail_;  // The bytes after the last whole block.

  std::shared_ptr<const TemporaryFile> file_;
  uint64_t file_offset_ = 0;
};

// Thread-safe.
class PayloadStore : public std::enable_shared_from_this<PayloadStore> {
 public:
  // A required payload of up to this size gets memory even if the host is short.
  static constexpr uint64_t kMaxForcedBytes = uint64_t{64} << 20;

  // Payloads go to disk beyond `memory_limit_bytes`, or if `admission` refuses the memory.
  PayloadStore(Admission& admission, const DataDirectory& directory, uint64_t memory_limit_bytes)
      : account_(admission),
        entry_account_(admission),
        directory_(directory),
        memory_limit_bytes_(memory_limit_bytes) {}

  // If the disk is full too, the result is not stored, unless `is_required` lifts the memory limit.
  // The caller must bound the required payloads that it holds.
  std::shared_ptr<Payload> AllocatePayload(uint64_t size_bytes, bool is_required);
  std::shared_ptr<Payload> CopyPayload(std::string_view bytes, bool is_required);

  // Whether a payload that is not required would be stored now.
  bool HasSpace(uint64_t size_bytes);

 private:
  friend class Payload;
  struct FreeBlock {
    Payload::Block block;
    BufferAccount::Charge charge;
  };

  bool AllocateMemory(Payload& payload, bool is_required);
  bool AllocateFileRange(Payload& payload);
  Payload::Block AllocateBlock();
  void ReleaseMemory(Payload& payload);

  BufferAccount account_;
  BufferAccount entry_account_;  // Separate, because bytes can move to disk and entries cannot.
  const DataDirectory& directory_;
  const uint64_t memory_limit_bytes_;

  absl::Mutex mutex_;
  uint64_t memory_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<FreeBlock> free_blocks_ ABSL_GUARDED_BY(mutex_);
  std::weak_ptr<const TemporaryFile> current_file_ ABSL_GUARDED_BY(mutex_);
  uint64_t current_file_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Returns the guest error for a payload that is not stored. `kind` is "input" or "output".
absl::Status MakeNoSpaceError(const std::string& host_name, const char* kind, uint64_t task_id,
                              uint64_t size_bytes);

// Appends the bytes of a structure of a wire format.
template <typename Value>
void AppendStructure(const Value& value, std::string& destination) {
  static_assert(std::has_unique_object_representations_v<Value>, "padding would leak memory");
  destination.append(reinterpret_cast<const char*>(&value), sizeof value);
}

}  // namespace flockfork
