#pragma once

#include <span>
#include <string_view>

namespace flockfork::guest {

// Whether the machine code of `function`, or of a function of its module that it calls directly,
// calls one of the imported functions `names`. Returns false if `function` is in a library, where
// such calls mostly serve statistics, or if the program has no unwind table.
bool CallsImportedFunction(void (*function)(), std::span<const std::string_view> names);

}  // namespace flockfork::guest
