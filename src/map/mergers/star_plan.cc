#include "map/mergers/star_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <fstream>
#include <iterator>

#include "map/mergers/alignment_mergers.h"
#include "map/mergers/junction_merger.h"
#include "map/mergers/option_values.h"
#include "map/mergers/star_count_mergers.h"

namespace flockfork {
namespace {

struct FilterOption {
  const char* name;
  std::vector<uint64_t> JunctionFilter::*field;
  const char* permissive_values;  // With these, every junction passes.
};

constexpr FilterOption kFilterOptions[] = {
    {"--outSJfilterCountUniqueMin", &JunctionFilter::min_unique_counts, "1 1 1 1"},
    {"--outSJfilterCountTotalMin", &JunctionFilter::min_total_counts, "1 1 1 1"},
    {"--outSJfilterOverhangMin", &JunctionFilter::min_overhangs, "0 0 0 0"},
    {"--outSJfilterDistToOtherSJmin", &JunctionFilter::min_distances, "0 0 0 0"},
    {"--outSJfilterIntronMaxVsReadN", &JunctionFilter::max_intron_lengths, "2147483647"},
};

// Formats an option like STAR's @PG line.
std::string FormatProgramOption(const std::string& name, const std::vector<std::string>& values) {
  return values.empty() ? "" : absl::StrCat("   ", name, " ", absl::StrJoin(values, "   "), "   ");
}

// Moves the values of `option` from plan.command into `filter`.
absl::Status ExtractFilterOption(const FilterOption& option, MergePlan& plan,
                                 JunctionFilter& filter) {
  std::vector<std::string>& command = plan.command;
  const std::vector<std::string> values = GetOptionValues(command, option.name);
  std::vector<std::string> replacement = absl::StrSplit(option.permissive_values, ' ');
  if (!values.empty()) (filter.*option.field).clear();
  for (const std::string& value : values) {
    int32_t number = 0;
    if (!absl::SimpleAtoi(value, &number) || values.size() < replacement.size()) {
      return absl::InvalidArgumentError(absl::StrFormat("%s needs %d integers, not %s", option.name,
                                                        replacement.size(),
                                                        absl::StrJoin(values, " ")));
    }
    (filter.*option.field).push_back(number);  // As in STAR, -1 becomes an unreachable limit.
  }
  plan.header_replacements[FormatProgramOption(option.name, replacement)] =
      FormatProgramOption(option.name, values);

  const std::span<const std::string> original = FindOption(command, option.name);
  replacement.insert(replacement.begin(), option.name);
  plan.header_replacements[absl::StrCat(" ", absl::StrJoin(replacement, " "))] =
      original.empty() ? "" : absl::StrCat(" ", absl::StrJoin(original, " "));
  const auto position =
      original.empty() ? command.end() : command.begin() + (original.data() - command.data());
  command.insert(command.erase(position, position + std::ssize(original)), replacement.begin(),
                 replacement.end());
  return absl::OkStatus();
}

std::vector<std::string> ReadChromosomeNames(const std::filesystem::path& genome_directory) {
  std::ifstream file(genome_directory / "chrName.txt");
  return {std::istream_iterator<std::string>(file), std::istream_iterator<std::string>()};
}

}  // namespace

absl::Status AddStarMergers(MergePlan& plan) {
  // Such a file can set the filters and the prefix.
  if (!FindOption(plan.command, "--parametersFiles").empty()) return absl::OkStatus();
  if (!plan.collects_files &&
      std::ranges::count(GetOptionValues(plan.command, "--outSAMtype"), "SortedByCoordinate") > 0) {
    return absl::InvalidArgumentError(
        "--outSAMtype BAM SortedByCoordinate would sort each task alone; use flockfork map --sort "
        "--output Aligned.sortedByCoord.out.bam -- STAR --outStd SAM, without --outSAMtype");
  }
  JunctionFilter filter;
  for (const FilterOption& option : kFilterOptions) {
    FF_RETURN_IF_ERROR(ExtractFilterOption(option, plan, filter));
  }
  const std::string prefix = GetOptionValue(plan.command, "--outFileNamePrefix");
  plan.file_mergers = {
      {prefix + "SJ.out.tab",
       std::make_shared<JunctionMerger>(
           filter, ReadChromosomeNames(GetOptionValue(plan.command, "--genomeDir", "GenomeDir")))},
      {prefix + "ReadsPerGene.out.tab", std::make_shared<GeneCountMerger>()},
      {prefix + "Log.final.out", std::make_shared<StarLogMerger>()},
      {prefix + "Aligned.out.sam", std::make_shared<SamMerger>()},
      {prefix + "Aligned.out.bam", std::make_shared<BamMerger>()},
      {prefix + "Aligned.toTranscriptome.out.bam", std::make_shared<BamMerger>()},
      {prefix + "Unmapped.out.mate1", std::make_shared<ConcatenationMerger>()},
      {prefix + "Unmapped.out.mate2", std::make_shared<ConcatenationMerger>()},
  };
  return absl::OkStatus();
}

}  // namespace flockfork
