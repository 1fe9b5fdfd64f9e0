#include "genomics/reads/program_batches.h"

#include <algorithm>
#include <cstdlib>

namespace flockfork {

// Follows main_mem in bwa's fastmap.c, which parses with GNU getopt and atoi.
uint64_t GetBatchBaseCount(std::string_view executable_name,
                           std::span<const std::string> arguments) {
  constexpr uint64_t kBaseCountPerThread = 10'000'000;
  constexpr std::string_view kOptionsWithoutValue = "15aCjMpPqSuVY";
  const bool is_bwa = executable_name == "bwa" || executable_name.starts_with("bwa-mem2");
  if (!is_bwa || arguments.empty() || arguments[0] != "mem") return 0;

  int thread_count = 1;
  int fixed_base_count = 0;
  for (size_t index = 1; index < arguments.size() && arguments[index] != "--"; ++index) {
    const std::string& argument = arguments[index];
    const size_t option_index = argument.find_first_not_of(kOptionsWithoutValue, 1);
    if (!argument.starts_with('-') || option_index == std::string::npos) continue;
    const char* value = argument.c_str() + option_index + 1;
    if (*value == '\0' && index + 1 < arguments.size()) value = arguments[++index].c_str();
    if (argument[option_index] == 't') thread_count = std::max(std::atoi(value), 1);
    if (argument[option_index] == 'K') fixed_base_count = std::atoi(value);
  }
  return fixed_base_count > 0 ? fixed_base_count : kBaseCountPerThread * thread_count;
}

}  // namespace flockfork
