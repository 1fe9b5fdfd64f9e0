#include "map/checks/repeated_name_check.h"

#include <absl/strings/escaping.h>

#include "map/checks/independence_check.h"

namespace flockfork {

absl::Status RepeatedNameCheck::AddTask(const TaskCutter& cutter, const InputTask& task) {
  FF_ASSIGN_OR_RETURN(const std::string text, cutter.ReadText(task, /*input_index=*/0));
  std::vector<uint64_t> new_hashes;
  for (const absl::string_view line : ListHeaderLines(text)) {
    const absl::string_view name = line.substr(0, line.find_first_of(" \t")).substr(1);
    const uint64_t hash = std::hash<std::string_view>()({name.data(), name.size()});
    if (hashes_.contains(hash)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "the program's output depends on where the input is cut: it relates reads of one name to "
          "each other, and %s repeat the name \"%s\" of an earlier task\nDeduplicate before or "
          "after flockfork map. --allow-split-dependence runs the command without this check.",
          DescribeRecords(task.lane_ranges), absl::CHexEscape(name)));
    }
    if (hash <= max_hash_) new_hashes.push_back(hash);
  }
  hashes_.insert(new_hashes.begin(), new_hashes.end());
  while (hashes_.size() > max_name_count_) {
    max_hash_ /= 2;
    absl::erase_if(hashes_, [this](uint64_t hash) { return hash > max_hash_; });
  }
  return absl::OkStatus();
}

}  // namespace flockfork
