// Searches a module's machine code for calls of imported functions. Instructions are not delimited.
// Other bytes can look like a branch, but hardly like one that leads exactly to a function or to an
// entry of the global offset table.
#pragma once

#include <span>
#include <string_view>

#include "guest/model/loaded_module.h"

namespace flockfork::guest {

// Whether `function`, or a function of `module` that it calls, calls one of the imported functions
// `names`. Returns false if the module has no unwind table.
bool CallsImportedFunction(const LoadedModule& module, void (*function)(),
                           std::span<const std::string_view> names);

// If `function` only stores a constant in one variable of `module`, or increments it, returns the
// address by which the module's code refers to that variable. Otherwise returns null.
const char* FindUpdatedFlag(const LoadedModule& module, void (*function)());

// Whether CallsImportedFunction holds for any function of `module` that refers to `variable`.
bool IsUsedByCaller(const LoadedModule& module, const char* variable,
                    std::span<const std::string_view> names);

// Finds the calls in `module` that reach `slot` by jumps alone, and near which the code refers to
// `constant`. Stores their return addresses, and returns how many it has stored.
size_t FindCallsNearConstant(const LoadedModule& module, const void* slot, const char* constant,
                             std::span<const void*> return_addresses);

}  // namespace flockfork::guest
