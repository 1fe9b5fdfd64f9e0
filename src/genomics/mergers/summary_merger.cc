#include "genomics/mergers/summary_merger.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <optional>

namespace flockfork {
namespace {

using absl::StrContains;

constexpr char kCount[] = "{count}";
constexpr char kPercentage[] = "{percentage}";
constexpr char kOverallRate[] = "{overall_rate}";

enum Section { kTitle, kPaired, kUnpaired, kFooter };

std::optional<Section> FindSectionStart(const std::string& text) {
  if (StrContains(text, "were paired") || StrContains(text, "Total pairs")) return kPaired;
  if (StrContains(text, "were unpaired") || StrContains(text, "Total reads")) return kUnpaired;
  if (StrContains(text, kOverallRate)) return kFooter;
  return std::nullopt;
}

// Replaces the numbers in `line` with placeholders, and stores its count, if any, in `count`.
std::string ParseLine(absl::string_view line, uint64_t& count) {
  std::vector<absl::string_view> words = absl::StrSplit(line, ' ');
  for (size_t index = 0; index < words.size(); ++index) {
    const bool is_label = index + 1 < words.size() && absl::StartsWith(words[index + 1], "time");
    if (uint64_t number = 0; !is_label && absl::SimpleAtoi(words[index], &number)) {
      count = number;
      words[index] = kCount;
    }
    if (absl::EndsWith(words[index], "%)")) words[index] = kPercentage;
    if (absl::EndsWith(words[index], "%")) words[index] = kOverallRate;
  }
  return absl::StrJoin(words, " ");
}

std::string FormatPercentage(uint64_t count, uint64_t total) {
  return absl::StrFormat(
      "%.2f%%", total == 0 ? 0 : 100 * static_cast<double>(count) / static_cast<double>(total));
}

}  // namespace

absl::StatusOr<std::string> SummaryMerger::AddContent(std::string content) {
  std::pair<int, size_t> key(kTitle, 0);
  for (const absl::string_view line : SplitNonEmptyLines(content)) {
    const bool is_title = line == "0 reads" || absl::EndsWith(line, " reads; of these:") ||
                          absl::EndsWith(line, " summary stats:");
    if (key.second == 0 && !is_title) continue;
    uint64_t count = 0;
    const std::string text = ParseLine(line, count);
    if (const std::optional<Section> section = FindSectionStart(text)) key = {*section, 0};
    Line& total = lines_.try_emplace(key, Line{text}).first->second;
    if (total.text != text) return AddContext(MakeLineError(line), "a task's summary");
    total.count += count;
    if (key.first == kFooter) break;
    ++key.second;
  }
  return "";
}

absl::StatusOr<std::string> SummaryMerger::FinishFile() {
  std::string text;
  uint64_t mate_count = 0;
  uint64_t aligned_mate_count = 0;
  std::map<size_t, uint64_t> ancestor_counts;  // By indentation. A percentage refers to the last.
  for (const auto& entry : lines_) {
    const auto& [line, count] = entry.second;
    if (FindSectionStart(line) == kPaired) mate_count += 2 * count;
    if (FindSectionStart(line) == kUnpaired) mate_count += count;
    if (StrContains(line, "1 time"))
      aligned_mate_count += StrContains(line, "cordantly") ? 2 * count : count;
    const size_t indentation = line.find_first_not_of(" \t");
    ancestor_counts.erase(ancestor_counts.lower_bound(indentation), ancestor_counts.end());
    const uint64_t total = ancestor_counts.empty() ? 0 : ancestor_counts.rbegin()->second;
    ancestor_counts[indentation] = count;
    text += absl::StrReplaceAll(
        line + "\n", {{kCount, absl::StrCat(count)},
                      {kPercentage, absl::StrCat("(", FormatPercentage(count, total), ")")},
                      {kOverallRate, FormatPercentage(aligned_mate_count, mate_count)}});
  }
  return text;
}

}  // namespace flockfork
