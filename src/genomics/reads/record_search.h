#pragma once

#include <functional>
#include <optional>

#include "genomics/reads/line_scanner.h"

namespace flockfork {

// Guesses the offset of the first record after a line end of `source`, which starts anywhere in a
// lane. Gives up at an offset for which `is_in_range` is false.
std::optional<uint64_t> GuessRecordOffset(TextSource& source,
                                          const std::function<bool(uint64_t)>& is_in_range);

}  // namespace flockfork
