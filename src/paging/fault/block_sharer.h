#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>

#include "base/clone_userfaultfds.h"
#include "paging/cache_filler.h"
#include "paging/fault/address_space.h"
#include "paging/fault/clone_handle.h"

namespace flockfork {

// Shares complete 2 MiB blocks of one clone with the cache, through the clone's splice helper. No
// page's correctness depends on it. Not thread-safe, but CheckClone may run on a second thread.
class BlockSharer {
 public:
  BlockSharer(SpliceHelper helper, const ImageIndex& image, const AddressSpace& address_space,
              CacheFiller& cache_filler);

  bool HasHelper() const { return helper_.IsValid(); }

  // Has no effect if `block` is cached already.
  void ShareBlock(PageRange block);

  // Runs `replace_pages`, which gives `block` other physical pages, and then shares those.
  void ReplaceBlock(PageRange block, absl::FunctionRef<void()> replace_pages);

  // Keeps the helper and the cache from holding memory that the clone has freed. Call it
  // periodically.
  void CheckClone(const CloneHandle& clone);

 private:
  absl::StatusOr<UniqueFd> SpliceBlock(PageRange block);
  absl::StatusOr<size_t> CallHelper(AddressRange range) const;
  uint64_t GetMappedBytes() const;

  const SpliceHelper helper_;
  const ImageIndex& image_;
  const AddressSpace& address_space_;
  CacheFiller& cache_filler_;
  absl::flat_hash_map<PageIndex, std::weak_ptr<SharedPages>> pages_by_block_;
  uint64_t checked_mapped_bytes_ = GetMappedBytes();
};

}  // namespace flockfork
