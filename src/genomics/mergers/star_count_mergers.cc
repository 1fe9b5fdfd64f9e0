#include "genomics/mergers/star_count_mergers.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/time/clock.h>

namespace flockfork {
namespace {

using absl::StrContains;

bool IsMean(absl::string_view label) {
  return StrContains(label, "length") || StrContains(label, "per base");
}

std::pair<std::string, std::string> SplitLabelAndValue(absl::string_view line) {
  return absl::StrSplit(line, '\t');
}

}  // namespace

absl::StatusOr<std::string> GeneCountMerger::AddContent(std::string content) {
  const std::vector<absl::string_view> lines = SplitNonEmptyLines(content);
  if (rows_.empty()) {
    for (const absl::string_view line : lines) rows_.push_back({SplitLabelAndValue(line).first});
  }
  if (lines.size() != rows_.size()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("a task has %d rows, but the first has %d", lines.size(), rows_.size()));
  }
  for (size_t index = 0; index < lines.size(); ++index) {
    const auto fields = absl::StrSplit(lines[index], '\t');
    auto field = fields.begin();
    if (*field != rows_[index].name) return MakeLineError(lines[index]);
    for (uint64_t& total : rows_[index].counts) {
      uint64_t count = 0;
      if (++field == fields.end() || !absl::SimpleAtoi(*field, &count))
        return MakeLineError(lines[index]);
      total += count;
    }
  }
  return "";
}

absl::StatusOr<std::string> GeneCountMerger::FinishFile() {
  std::string text;
  for (const Row& row : rows_) {
    absl::StrAppend(&text, row.name, "\t", absl::StrJoin(row.counts, "\t"), "\n");
  }
  return text;
}

absl::StatusOr<std::string> StarLogMerger::AddContent(std::string content) {
  if (first_content_.empty()) {
    first_content_ = content;
    first_content_time_ = Clock::now();
  }
  double section_read_count = 0;  // The reads that the following means refer to.
  for (const absl::string_view line : SplitNonEmptyLines(content)) {
    const auto [label, text] = SplitLabelAndValue(line);
    double value = 0;
    if (!absl::SimpleAtod(absl::StripSuffix(text, "%"), &value)) continue;
    const bool is_input_count = StrContains(label, "Number of input reads");
    if (is_input_count) read_count_ += value;
    if (is_input_count || StrContains(label, "Uniquely mapped reads number"))
      section_read_count = value;
    Statistic& statistic = statistics_[label];
    const double weight = IsMean(label) ? section_read_count : 1;
    // STAR prints 0 for the average length of no insertions, and nan for a rate of no bases.
    if (weight == 0 || (value == 0 && StrContains(label, "length"))) continue;
    statistic.sum += value * weight;
    statistic.weight += weight;
  }
  return "";
}

absl::StatusOr<std::string> StarLogMerger::FinishFile() {
  std::vector<std::string> lines = absl::StrSplit(first_content_, '\n');
  double previous_sum = 0;
  for (std::string& line : lines) {
    const std::string label = SplitLabelAndValue(line).first;
    if (StrContains(label, "Finished on")) {
      line = label + absl::FormatTime("\t%b %d %H:%M:%S", absl::Now(), absl::LocalTimeZone());
    } else if (statistics_.contains(label)) {
      line = absl::StrCat(label, "\t", FormatValue(label, previous_sum));
      previous_sum = statistics_[label].sum;
    }
  }
  return absl::StrJoin(lines, "\n");
}

// A percentage of the reads follows the line with its count, `previous_sum`.
std::string StarLogMerger::FormatValue(const std::string& label, double previous_sum) const {
  const Statistic& statistic = statistics_.at(label);
  const double mean = statistic.sum / std::max(statistic.weight, 1.0);
  if (StrContains(label, "Million of reads per hour")) {
    const std::chrono::duration<double, std::chrono::hours::period> hours =
        Clock::now() - first_content_time_;
    return absl::StrFormat("%.2f", read_count_ / 1e6 / hours.count());
  }
  if (StrContains(label, "input read length")) return absl::StrFormat("%.0f", mean);
  if (IsMean(label)) return absl::StrFormat("%.2f%s", mean, StrContains(label, "rate") ? "%" : "");
  if (!StrContains(label, '%')) return absl::StrFormat("%.0f", statistic.sum);
  return absl::StrFormat("%.2f%%", previous_sum / std::max(read_count_, 1.0) * 100);
}

}  // namespace flockfork
