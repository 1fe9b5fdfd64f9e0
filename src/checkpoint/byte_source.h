#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/page.h"
#include "base/status.h"

namespace flockfork {

// Bytes that are part of an image. Thread-safe.
class ByteSource {
 public:
  virtual ~ByteSource() = default;
  virtual absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) = 0;
};

// A copy in the daemon's memory. Pages that are never written occupy none.
class CopiedBytes : public ByteSource {
 public:
  // Returns zeros. `size_bytes` is positive, and is rounded up to whole pages.
  static absl::StatusOr<std::shared_ptr<CopiedBytes>> Allocate(uint64_t size_bytes);
  CopiedBytes(const CopiedBytes&) = delete;
  ~CopiedBytes() override;

  // Copies `range`, which is in offsets of this object, from `source_offset` of `source`. A large
  // range is copied by several threads, onto huge pages.
  absl::Status CopyRange(AddressRange range, ByteSource& source, uint64_t source_offset);
  // Repeats a CopyRange, and returns the parts of at most a page that this has changed.
  absl::StatusOr<std::vector<AddressRange>> UpdateRange(AddressRange range, ByteSource& source,
                                                        uint64_t source_offset);

  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override;

 private:
  explicit CopiedBytes(std::span<std::byte> bytes) : bytes_(bytes) {}

  std::span<std::byte> bytes_;
};

// Accounts for the copies of one capture, so that a guest cannot exhaust the daemon's memory.
class CopyBudget {
 public:
  // Refuses the fork, naming `subject`, if `size_bytes` more would exceed the limit.
  absl::Status Charge(uint64_t size_bytes, absl::string_view subject);

 private:
  uint64_t used_bytes_ = 0;
};

// Reads until `destination` is full, the file ends or a read fails. Returns the number of bytes.
size_t ReadAvailableBytes(int fd, uint64_t offset, std::span<std::byte> destination);

}  // namespace flockfork
