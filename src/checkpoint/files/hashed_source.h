#pragma once

#include <memory>

#include "base/time.h"
#include "checkpoint/byte_source.h"

namespace flockfork {

// Hashes the first `page_count` pages of `file`, and returns a source for them that outlasts an
// append: a read succeeds if its pages still have their hashes. Reads must be of whole pages.
// `checked_file` is `file` behind MakeCheckedSource, and is the result if `deadline` passes first.
std::shared_ptr<ByteSource> MakeHashedSource(std::shared_ptr<ByteSource> file,
                                             std::shared_ptr<ByteSource> checked_file,
                                             uint64_t page_count, TimePoint deadline);

}  // namespace flockfork
