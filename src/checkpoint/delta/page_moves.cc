#include "checkpoint/delta/page_moves.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <string_view>

namespace flockfork {
namespace {

// All but the last are incremented before the page is mapped at its new location. A kernel has only
// the counters of the features that it was built with.
constexpr std::string_view kCounterNames[] = {
    "compact_isolated", "numa_hint_faults", "pgscan_anon", "pswpin",      "pswpout",
    "zswpin",           "zswpout",          "swpin_zero",  "swpout_zero", "thp_collapse_alloc",
    "pgmigrate_success"};

}  // namespace

std::optional<uint64_t> ReadPageMoveCount() {
  std::ifstream file("/proc/vmstat");
  uint64_t move_count = 0;
  std::string name;
  for (uint64_t value = 0; file >> name >> value;) {
    if (std::ranges::count(kCounterNames, name) > 0) move_count += value;
  }
  return file.eof() ? std::optional(move_count) : std::nullopt;
}

}  // namespace flockfork
