#pragma once

#include <array>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

// Detects mate files whose lanes are listed in different orders, from the names of the pair at the
// start of each lane. The names of real mates can differ by a marker, as in a.1 and a.2.
class MateNameCheck {
 public:
  // Takes results of RecordParser::GetTemplateName. Returns false if the reads cannot be mates.
  bool AddPair(std::string_view first_name, std::string_view second_name);

 private:
  // For each input, its names in the pairs whose names differ.
  std::array<std::set<std::string, std::less<>>, 2> unequal_names_;
};

// Fails if the normalized texts of a task's two inputs are out of step. Mates can have unrelated
// names, so that needs evidence: a name that the other input has in another pair, or names that
// are equal in one pair and differ in another by more than a marker.
absl::Status CheckMatesAreInStep(std::string_view first_text, std::string_view second_text);

}  // namespace flockfork
