#include "genomics/mergers/junction_merger.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <array>

namespace flockfork {

JunctionMerger::JunctionMerger(const proto::MergePlan& plan) : filter_(plan.junction_filter()) {
  for (const std::string& name : plan.chromosome_names()) InternChromosome(name);
}

absl::StatusOr<std::string> JunctionMerger::AddContent(std::string content) {
  constexpr uint64_t kMaxMotif = 6;
  constexpr std::array kColumns{&Junction::start,
                                &Junction::end,
                                &Junction::strand,
                                &Junction::motif,
                                &Junction::annotation,
                                &Junction::unique_count,
                                &Junction::multimapper_count,
                                &Junction::overhang};
  for (const absl::string_view line : SplitNonEmptyLines(content)) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
    if (fields.size() != kColumns.size() + 1) return MakeLineError(line);
    Junction row{.chromosome_index = InternChromosome(std::string(fields[0]))};
    for (size_t index = 0; index < kColumns.size(); ++index) {
      if (!absl::SimpleAtoi(fields[index + 1], &(row.*kColumns[index]))) return MakeLineError(line);
    }
    if (row.motif > kMaxMotif) return MakeLineError(line);
    const auto [entry, is_new] =
        junctions_.try_emplace({row.chromosome_index, row.start, row.end}, row);
    if (is_new) continue;
    entry->second.unique_count += row.unique_count;
    entry->second.multimapper_count += row.multimapper_count;
    entry->second.overhang = std::max(entry->second.overhang, row.overhang);
  }
  return "";
}

absl::StatusOr<std::string> JunctionMerger::FinishFile() {
  std::vector<Junction*> supported_junctions;
  for (auto& [key, junction] : junctions_) {
    if (HasEnoughSupport(junction)) supported_junctions.push_back(&junction);
  }
  MarkCloseNeighbors(supported_junctions, &Junction::start);
  MarkCloseNeighbors(supported_junctions, &Junction::end);
  std::string text;
  for (const Junction* row : supported_junctions) {
    if (row->annotation == 0 && row->has_close_neighbor) continue;
    absl::StrAppendFormat(&text, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n",
                          chromosome_names_[row->chromosome_index], row->start, row->end,
                          row->strand, row->motif, row->annotation, row->unique_count,
                          row->multimapper_count, row->overhang);
  }
  return text;
}

size_t JunctionMerger::InternChromosome(const std::string& name) {
  const auto [entry, is_new] = chromosome_indexes_.try_emplace(name, chromosome_names_.size());
  if (is_new) chromosome_names_.push_back(name);
  return entry->second;
}

bool JunctionMerger::HasEnoughSupport(const Junction& junction) const {
  if (junction.annotation != 0) return true;
  const int motif_class = junction.GetMotifClass();
  const uint64_t read_count = junction.unique_count + junction.multimapper_count;
  const bool is_too_long = std::cmp_less(read_count - 1, filter_.max_intron_lengths_size()) &&
                           junction.end - junction.start + 1 >
                               filter_.max_intron_lengths(static_cast<int>(read_count - 1));
  return !is_too_long && junction.overhang >= filter_.min_overhangs(motif_class) &&
         (junction.unique_count >= filter_.min_unique_counts(motif_class) ||
          read_count >= filter_.min_total_counts(motif_class));
}

void JunctionMerger::MarkCloseNeighbors(std::vector<Junction*> junctions,
                                        uint64_t Junction::*position) const {
  std::ranges::sort(junctions, {}, [position](const Junction* junction) {
    return std::pair(junction->chromosome_index, junction->*position);
  });
  for (size_t index = 1; index < junctions.size(); ++index) {
    Junction* const left = junctions[index - 1];
    Junction* const right = junctions[index];
    if (left->chromosome_index != right->chromosome_index) continue;
    const uint64_t distance = right->*position - left->*position;
    for (Junction* junction : {left, right}) {
      junction->has_close_neighbor |= distance < filter_.min_distances(junction->GetMotifClass());
    }
  }
}

}  // namespace flockfork
