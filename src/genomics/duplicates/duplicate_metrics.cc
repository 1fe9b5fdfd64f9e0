#include "genomics/duplicates/duplicate_metrics.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <vector>

namespace flockfork {
namespace {

using CountMap = google::protobuf::Map<uint64_t, uint64_t>;

struct LibraryMetrics {
  uint64_t GetPairCount() const { return record_counts[kPairedReads] / 2; }
  uint64_t GetDuplicatePairCount() const { return record_counts[kDuplicatePairedReads] / 2; }
  uint64_t GetUniquePairCount() const { return GetPairCount() - GetDuplicatePairCount(); }

  std::array<uint64_t, kRecordCategoryCount> record_counts{};
  uint64_t optical_count = 0;
};

struct Histogram {
  const char* label;
  std::map<uint64_t, double> values;
};

void AddCountMap(const CountMap& counts, CountMap& total) {
  for (const auto& [key, count] : counts) total[key] += count;
}

std::map<std::string, LibraryMetrics> GroupByLibrary(const proto::DuplicateCounts& counts) {
  std::map<std::string, LibraryMetrics> libraries;
  const auto get_library = [&](uint64_t index) -> LibraryMetrics& {
    const auto name = counts.library_names().find(index);
    return libraries[name != counts.library_names().end() ? name->second : kUnknownLibraryName];
  };
  for (const auto& [index, name] : counts.library_names()) libraries.try_emplace(name);
  for (int index = 0; index < counts.record_counts_size(); ++index) {
    if (counts.record_counts(index) == 0) continue;
    get_library(index / kRecordCategoryCount).record_counts[index % kRecordCategoryCount] =
        counts.record_counts(index);
  }
  for (const auto& [index, count] : counts.optical_duplicates()) {
    get_library(index).optical_count = count;
  }
  return libraries;
}

// The expected number of distinct molecules among `pair_count` (Lander and Waterman).
double PredictUniquePairs(double library_size, double pair_count) {
  return library_size * (1 - std::exp(-pair_count / library_size));
}

// Inverts PredictUniquePairs by bisection. The bounds, the step count and the form of the residual
// are Picard's, because they determine the last digit.
std::optional<uint64_t> EstimateLibrarySize(const LibraryMetrics& library) {
  constexpr int kStepCount = 40;
  const auto pair_count = static_cast<double>(library.GetPairCount() - library.optical_count);
  const auto unique_count = static_cast<double>(library.GetUniquePairCount());
  if (unique_count == 0 || unique_count >= pair_count) return std::nullopt;
  const auto compute_residual = [&](double factor) {
    const double library_size = factor * unique_count;
    return unique_count / library_size - 1 + std::exp(-pair_count / library_size);
  };
  double min_factor = 1;
  double max_factor = 100;
  while (compute_residual(max_factor) > 0) max_factor *= 10;
  for (int step = 0; step < kStepCount; ++step) {
    const double factor = (min_factor + max_factor) / 2;
    const double residual = compute_residual(factor);
    if (residual == 0) break;
    (residual > 0 ? min_factor : max_factor) = factor;
  }
  return static_cast<uint64_t>(unique_count * (min_factor + max_factor) / 2);
}

std::string FormatDecimal(double value) {
  std::string text = absl::StrFormat("%.6f", value);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

std::string FormatRow(const std::string& name, const LibraryMetrics& library) {
  const auto& counts = library.record_counts;
  const auto read_count = static_cast<double>(counts[kSingleReads] + 2 * library.GetPairCount());
  const auto duplicate_count =
      static_cast<double>(counts[kDuplicateSingleReads] + 2 * library.GetDuplicatePairCount());
  const std::optional<uint64_t> library_size = EstimateLibrarySize(library);
  return absl::StrFormat("%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\n", name, counts[kSingleReads],
                         library.GetPairCount(), counts[kSecondaryRecords], counts[kUnmappedReads],
                         counts[kDuplicateSingleReads], library.GetDuplicatePairCount(),
                         library.optical_count,
                         FormatDecimal(read_count > 0 ? duplicate_count / read_count : 0),
                         library_size.has_value() ? absl::StrCat(*library_size) : "");
}

// For each multiple of the sequenced pairs, the expected multiple of the unique ones.
std::map<uint64_t, double> PredictCoverage(const LibraryMetrics& library) {
  constexpr uint64_t kMaxMultiple = 100;
  const std::optional<uint64_t> library_size = EstimateLibrarySize(library);
  if (!library_size.has_value()) return {};
  std::map<uint64_t, double> values;
  for (uint64_t multiple = 1; multiple <= kMaxMultiple; ++multiple) {
    values[multiple] = PredictUniquePairs(static_cast<double>(*library_size),
                                          static_cast<double>(multiple * library.GetPairCount())) /
                       static_cast<double>(library.GetUniquePairCount());
  }
  return values;
}

std::string FormatHistograms(std::vector<Histogram> histograms) {
  std::erase_if(histograms, [](const Histogram& histogram) { return histogram.values.empty(); });
  if (histograms.empty()) return "";
  std::string text = "## HISTOGRAM\tjava.lang.Double\n";
  text += std::string_view(histograms.front().label) == "CoverageMult" ? "BIN" : "set_size";
  std::set<uint64_t> bins;
  for (const Histogram& histogram : histograms) {
    absl::StrAppend(&text, "\t", histogram.label);
    for (const auto& [bin, value] : histogram.values) bins.insert(bin);
  }
  for (const uint64_t bin : bins) {
    absl::StrAppend(&text, "\n", bin, ".0");
    for (Histogram& histogram : histograms) {
      absl::StrAppend(&text, "\t", FormatDecimal(histogram.values[bin]));
    }
  }
  return text + "\n";
}

}  // namespace

void AddDuplicateCounts(const proto::DuplicateCounts& counts, proto::DuplicateCounts& total) {
  total.mutable_library_names()->insert(counts.library_names().begin(),
                                        counts.library_names().end());
  for (int index = 0; index < counts.record_counts_size(); ++index) {
    if (index == total.record_counts_size()) total.add_record_counts(0);
    total.set_record_counts(index, total.record_counts(index) + counts.record_counts(index));
  }
  AddCountMap(counts.optical_duplicates(), *total.mutable_optical_duplicates());
  AddCountMap(counts.all_sets(), *total.mutable_all_sets());
  AddCountMap(counts.optical_sets(), *total.mutable_optical_sets());
  AddCountMap(counts.non_optical_sets(), *total.mutable_non_optical_sets());
}

std::string FormatDuplicateMetrics(const proto::DuplicateCounts& counts,
                                   const std::string& output_name, uint32_t optical_distance) {
  // MultiQC takes the sample's name from INPUT, in a line that contains "MarkDuplicates".
  std::string text = absl::StrFormat(
      "## htsjdk.samtools.metrics.StringHeader\n"
      "# flockfork map --mark-duplicates, as MarkDuplicates INPUT=[%s] ASSUME_SORT_ORDER=queryname "
      "OPTICAL_DUPLICATE_PIXEL_DISTANCE=%d\n\n"
      "## METRICS CLASS\tpicard.sam.DuplicationMetrics\n"
      "LIBRARY\tUNPAIRED_READS_EXAMINED\tREAD_PAIRS_EXAMINED\tSECONDARY_OR_SUPPLEMENTARY_RDS\t"
      "UNMAPPED_READS\tUNPAIRED_READ_DUPLICATES\tREAD_PAIR_DUPLICATES\t"
      "READ_PAIR_OPTICAL_DUPLICATES\tPERCENT_DUPLICATION\tESTIMATED_LIBRARY_SIZE\n",
      absl::Utf8SafeCEscape(output_name), optical_distance);
  const std::map<std::string, LibraryMetrics> libraries = GroupByLibrary(counts);
  for (const auto& [name, library] : libraries) text += FormatRow(name, library);
  std::vector<Histogram> histograms;
  if (libraries.size() == 1) {
    histograms.push_back({"CoverageMult", PredictCoverage(libraries.begin()->second)});
  }
  const auto add_histogram = [&histograms](const char* label, const CountMap& set_counts) {
    histograms.push_back({label, {}});
    for (const auto& [size, count] : set_counts) {
      histograms.back().values[size] = static_cast<double>(count);
    }
  };
  add_histogram("all_sets", counts.all_sets());
  add_histogram("optical_sets", counts.optical_sets());
  add_histogram("non_optical_sets", counts.non_optical_sets());
  return absl::StrCat(text, "\n", FormatHistograms(std::move(histograms)), "\n");
}

}  // namespace flockfork
