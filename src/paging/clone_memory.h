#pragma once

#include <vector>

#include "base/page.h"
#include "base/unique_fd.h"
#include "proto/records.pb.h"

namespace flockfork {

// Serves the page faults of one clone and of its fork(2) descendants. Thread-safe.
class CloneMemory {
 public:
  // Kills the clone's PID namespace, without waiting. No callback runs afterwards. Must not be
  // called from the failure callback.
  virtual ~CloneMemory() = default;

  // Asks for the image pages behind `range`, which needs no alignment. Affects speed only.
  virtual void Prefetch(AddressRange range) = 0;

  // Returns the sorted ranges in which a page that is not resident holds image data, not zeros.
  // The ranges may include resident pages, so arriving pages never invalidate the result; only
  // the clone's own munmap, mremap and madvise calls do.
  virtual std::vector<AddressRange> GetUnfetchedRanges() const = 0;

  // Returns the userfaultfds of the clone and of its descendants. The caller must not read them.
  virtual std::vector<UniqueFd> DuplicateUserfaultfds() const = 0;

  virtual proto::PagingSummary GetSummary() const = 0;
};

}  // namespace flockfork
