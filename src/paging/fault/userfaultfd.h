#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <linux/userfaultfd.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/page.h"
#include "base/unique_fd.h"

namespace flockfork {

// An address that passes the kernel's range check, for probes in which the address is irrelevant.
inline constexpr uint64_t kProbeAddress = uint64_t{1} << 32;

// Returns whether a process can still run in the address space behind the userfaultfd `fd`.
bool IsAddressSpaceAlive(int fd);

// The userfaultfd of one address space. Thread-safe.
class Userfaultfd {
 public:
  enum class Outcome {
    kDone,
    kBusy,           // An event is outstanding. Read it, then retry; see userfaultfd(2).
    kNotRegistered,  // The page is in no registered mapping.
    kProcessExited,
    kFileMapping,    // The page stands for a file or shared memory, so it must not become zeros.
    kUnknownRegion,  // See Region::Kind::kUnknown.
    kFailed,         // errno has the cause.
  };

  struct FillResult {
    Outcome outcome;      // Unless kDone, describes the first page after `done_bytes`.
    uint64_t done_bytes;  // Length of the prefix that is now resident.
  };

  explicit Userfaultfd(UniqueFd fd);

  int GetFd() const { return fd_.Get(); }

  bool HasMessage() const;

  // Returns the prefix of `buffer` that was filled, which is empty if nothing is pending.
  absl::StatusOr<std::span<uffd_msg>> ReadMessages(std::span<uffd_msg> buffer) const;

  // Makes `range` resident with the bytes at `source`, or with zeros if `source` is null, and
  // wakes its faults. Resident pages keep their contents. The range may span mappings.
  FillResult Fill(AddressRange range, const std::byte* source) const;

  // Like Fill, with the pages that the mapped image file has at those addresses, without a copy.
  FillResult MapImagePages(AddressRange range) const;

  // Makes a prefix of `range`, within one mapping, resident with zeros.
  FillResult FillMappingWithZeros(AddressRange range) const;

  // Makes the threads that wait in `range` repeat their access.
  void Wake(AddressRange range) const;

  // Returns kDone if the page at `address` is registered. Changes nothing.
  Outcome ProbePage(uint64_t address) const;
  // Returns kDone if the missing page at `address` is registered and belongs to a mapping that is
  // anonymous in the parent too. The result holds until the next event is read.
  Outcome ProbeAnonymousPage(uint64_t address) const;
  // Returns whether one 2 MiB entry maps `address`. Returns std::nullopt if that is unknown, or
  // unless ProbeAnonymousPage gives kDone.
  std::optional<bool> ProbeHugePage(uint64_t address) const;

 private:
  // `fill` handles a range within one mapping. It returns a byte count or a negative errno value.
  FillResult FillInSteps(AddressRange range, absl::FunctionRef<int64_t(AddressRange)> fill) const;

  UniqueFd fd_;
};

}  // namespace flockfork
