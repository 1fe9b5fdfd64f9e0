#include "genomics/mergers/star_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "genomics/mergers/option_values.h"

namespace flockfork {
namespace {

using Filter = proto::MergePlan::JunctionFilter;

struct FilterOption {
  const char* name;
  google::protobuf::RepeatedField<uint64_t>* (Filter::*get_field)();
  const char* default_values;
  const char* permissive_values;  // With these, every junction passes.
};

constexpr FilterOption kFilterOptions[] = {
    {"--outSJfilterCountUniqueMin", &Filter::mutable_min_unique_counts, "3 1 1 1", "1 1 1 1"},
    {"--outSJfilterCountTotalMin", &Filter::mutable_min_total_counts, "3 1 1 1", "1 1 1 1"},
    {"--outSJfilterOverhangMin", &Filter::mutable_min_overhangs, "30 12 12 12", "0 0 0 0"},
    {"--outSJfilterDistToOtherSJmin", &Filter::mutable_min_distances, "10 0 5 10", "0 0 0 0"},
    {"--outSJfilterIntronMaxVsReadN", &Filter::mutable_max_intron_lengths, "50000 100000 200000",
     "2147483647"},
};

// Formats an option like STAR's @PG line.
std::string FormatProgramOption(const std::string& name, const std::vector<std::string>& values) {
  return values.empty() ? "" : absl::StrCat("   ", name, " ", absl::StrJoin(values, "   "), "   ");
}

void AddHeaderReplacement(std::string text, std::string original_text, proto::MergePlan& plan) {
  proto::MergePlan::Replacement& replacement = *plan.add_header_replacements();
  replacement.set_text(std::move(text));
  replacement.set_original_text(std::move(original_text));
}

// Moves the `values` of `option` into `plan`, and puts the permissive ones into `arguments`.
absl::Status ExtractFilterOption(const FilterOption& option, std::vector<std::string> values,
                                 std::vector<std::string>& arguments, proto::MergePlan& plan) {
  std::vector<std::string> replacement = absl::StrSplit(option.permissive_values, ' ');
  AddHeaderReplacement(FormatProgramOption(option.name, replacement),
                       FormatProgramOption(option.name, values), plan);
  if (values.empty()) values = absl::StrSplit(option.default_values, ' ');
  for (const std::string& value : values) {
    int32_t number = 0;
    if (!absl::SimpleAtoi(value, &number) || values.size() < replacement.size()) {
      return absl::InvalidArgumentError(absl::StrFormat("%s needs %d integers, not %s", option.name,
                                                        replacement.size(),
                                                        absl::StrJoin(values, " ")));
    }
    // As in STAR, -1 becomes an unreachable limit.
    (plan.mutable_junction_filter()->*option.get_field)()->Add(number);
  }

  const std::span<const std::string> original = FindOption(arguments, option.name);
  replacement.insert(replacement.begin(), option.name);
  AddHeaderReplacement(absl::StrCat(" ", absl::StrJoin(replacement, " ")),
                       original.empty() ? "" : absl::StrCat(" ", absl::StrJoin(original, " ")),
                       plan);
  const auto position =
      original.empty() ? arguments.end() : arguments.begin() + (original.data() - arguments.data());
  arguments.insert(arguments.erase(position, position + std::ssize(original)), replacement.begin(),
                   replacement.end());
  return absl::OkStatus();
}

}  // namespace

std::vector<std::string> GetStarOptionValues(const ProcessDescription& star,
                                             const std::string& name) {
  std::vector<std::string> values = GetOptionValues(star.arguments, name);
  if (!values.empty()) return values;
  for (const std::string& path : GetOptionValues(star.arguments, "--parametersFiles")) {
    std::ifstream file(star.LocateFile(path));
    for (std::string line; std::getline(file, line);) {
      const std::vector<std::string> words =
          absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
      if (!words.empty() && "--" + words[0] == name) values = {words.begin() + 1, words.end()};
    }
  }
  return values;
}

absl::StatusOr<std::vector<std::string>> DisableJunctionFilters(const ProcessDescription& star,
                                                                proto::MergePlan& plan) {
  std::vector<std::string> arguments = star.arguments;
  for (const std::string& path : GetOptionValues(arguments, "--parametersFiles")) {
    if (std::error_code error; path != "-" && (path.starts_with("/dev/fd/") ||
                                               !is_regular_file(star.LocateFile(path), error))) {
      return absl::InvalidArgumentError("--parametersFiles needs a regular file, not " + path);
    }
  }
  for (const FilterOption& option : kFilterOptions) {
    FF_RETURN_IF_ERROR(
        ExtractFilterOption(option, GetStarOptionValues(star, option.name), arguments, plan));
  }
  return arguments;
}

std::vector<std::string> ReadStarChromosomeNames(const ProcessDescription& star) {
  const std::vector<std::string> paths = GetStarOptionValues(star, "--genomeDir");
  std::ifstream file(star.LocateFile(paths.empty() ? "GenomeDir" : paths[0]) / "chrName.txt");
  std::vector<std::string> names{std::istream_iterator<std::string>(file),
                                 std::istream_iterator<std::string>()};
  // These references are appended to the index at mapping time.
  for (const std::string& path : GetStarOptionValues(star, "--genomeFastaFiles")) {
    if (std::error_code error; !is_regular_file(star.LocateFile(path), error)) continue;
    std::ifstream fasta_file(star.LocateFile(path));
    for (std::string line, name; std::getline(fasta_file, line);) {
      if (line.starts_with('>') && std::istringstream(line.substr(1)) >> name)
        names.push_back(name);
    }
  }
  return names;
}

}  // namespace flockfork
