#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace flockfork {

// Returns the batch size of a command whose output depends on its batches, for
// TaskCutter::SetBatchBaseCount, and 0 for any other. `arguments` do not include argv[0].
uint64_t GetBatchBaseCount(std::string_view executable_name,
                           std::span<const std::string> arguments);

}  // namespace flockfork
