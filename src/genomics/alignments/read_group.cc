#include "genomics/alignments/read_group.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

namespace flockfork {
namespace {

bool IsHeaderField(absl::string_view field) {
  return field.size() > 3 && absl::ascii_isalpha(field[0]) && absl::ascii_isalnum(field[1]) &&
         field[2] == ':' && std::ranges::none_of(field, absl::ascii_iscntrl);
}

absl::StatusOr<ReadGroup> ParseReadGroup(const std::string& value) {
  ReadGroup group{.line = absl::StrReplaceAll(value, {{"\\t", "\t"}, {"\\\\", "\\"}})};
  absl::StripTrailingAsciiWhitespace(&group.line);
  absl::string_view fields = group.line;
  if (!absl::ConsumePrefix(&fields, "@RG\t")) {
    return absl::InvalidArgumentError(R"(expected a line such as '@RG\tID:lane1\tSM:sample')");
  }
  std::set<absl::string_view> tags;
  for (absl::string_view field : absl::StrSplit(fields, '\t')) {
    if (!IsHeaderField(field) || !tags.insert(field.substr(0, 2)).second) {
      return absl::InvalidArgumentError(
          absl::StrFormat("the field \"%s\" must be TAG:VALUE with a unique TAG", field));
    }
    if (absl::ConsumePrefix(&field, "ID:")) group.id = std::string(field);
  }
  if (group.id.empty()) return absl::InvalidArgumentError("the field ID is missing");
  return group;
}

}  // namespace

absl::StatusOr<std::vector<ReadGroup>> ParseReadGroups(std::span<const std::string> values,
                                                       size_t lane_count) {
  if (values.size() > 1 && values.size() != lane_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "--read-group is given %d times, but the lane count of --input is %d; give it once, or "
        "once for each lane",
        values.size(), lane_count));
  }
  std::vector<ReadGroup> groups;
  for (const std::string& value : values) {
    absl::StatusOr<ReadGroup> group = ParseReadGroup(value);
    FF_RETURN_IF_ERROR(AddContext(group.status(), "--read-group " + value));
    const auto earlier_group = std::ranges::find(groups, group->id, &ReadGroup::id);
    if (earlier_group != groups.end() && earlier_group->line != group->line) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "two different values of --read-group have ID:%s; give each its own ID", group->id));
    }
    groups.push_back(*std::move(group));
  }
  return groups;
}

}  // namespace flockfork
