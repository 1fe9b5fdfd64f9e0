// Pages that the cache shares with a clone or with a standby's copy, instead of copying them.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <span>
#include <utility>

#include "base/page.h"
#include "base/unique_fd.h"

namespace flockfork {

// Returns a Unix socket whose receive queue refers to the physical pages of `ranges`, which total
// at most 2 MiB. Those pages outlive their mapping and their process, and show later writes.
//
// `fill_pipe` applies vmsplice(2) to a range, for the other end of `pipe_fd`, and returns the size
// of the prefix that it has added. After its error the pipe is empty, and after others it is not.
absl::StatusOr<UniqueFd> SplicePages(
    std::span<const AddressRange> ranges, int pipe_fd,
    absl::FunctionRef<absl::StatusOr<size_t>(AddressRange)> fill_pipe);

// The same for memory of this process.
absl::StatusOr<UniqueFd> SpliceOwnPages(std::span<const AddressRange> ranges);

// Owns a result of SplicePages. Thread-safe.
class SharedPages {
 public:
  explicit SharedPages(UniqueFd socket) : socket_(std::move(socket)) {}

  // Copies the current bytes from `offset` on. Returns false if the pages are lost.
  bool ReadBytes(size_t offset, std::span<std::byte> destination);

  // Drops the references, which would make MADV_COLLAPSE fail, and takes those that `splice_again`
  // returns. Readers wait meanwhile. An error loses the pages.
  void RenewReferences(absl::FunctionRef<absl::StatusOr<UniqueFd>()> splice_again);

 private:
  absl::Mutex mutex_;
  UniqueFd socket_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
