#pragma once

#include <span>
#include <string_view>

namespace flockfork::guest {

bool IsInMainProgram(void (*function)());

// Whether the machine code of `function`, or of a function of its module that it calls, calls one
// of the imported functions `names`. Returns false if the module has no unwind table.
bool CallsImportedFunction(void (*function)(), std::span<const std::string_view> names);

}  // namespace flockfork::guest
