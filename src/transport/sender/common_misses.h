#pragma once

#include "base/sparse_array.h"
#include "base/time.h"
#include "transport/peer_context.h"

namespace flockfork {

// Finds the pages that several members pull from the server at about the same time.
class CommonMisses {
 public:
  explicit CommonMisses(uint64_t page_count) : entries_(page_count) {}

  // Returns true, and forgets the page's requests, if `member` is the third host to request it
  // within about a second of the previous one.
  bool AddRequest(Endpoint member, PageIndex page, TimePoint now);

 private:
  SparseArray<uint64_t> entries_;
};

}  // namespace flockfork
