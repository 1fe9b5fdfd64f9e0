#include "genomics/mergers/fastp_report_merger.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace flockfork {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kStages[] = {"before_filtering", "after_filtering"};

// Throws unless `value` is a non-negative integer. get() would convert a number out of range.
uint64_t GetCount(const Json& value) { return value.get_ref<const uint64_t&>(); }

// Sums the numbers, and keeps the first of other values.
void AddValues(const Json& addend, Json& sum) {
  if (addend.is_object()) {
    if (sum.is_null()) sum = Json::object();
    for (const auto& item : addend.items()) {
      Json& value = sum[item.key()];
      if (item.key() == "total_cycles") {
        value = std::max(value, item.value());
      } else {
        AddValues(item.value(), value);
      }
    }
  } else if (addend.is_array()) {
    if (sum.is_null()) sum = Json::array();
    for (size_t index = 0; index < addend.size(); ++index) AddValues(addend[index], sum[index]);
  } else if (sum.is_null()) {
    sum = addend;
  } else if (addend.is_number_unsigned() && sum.is_number_unsigned()) {
    sum = GetCount(sum) + GetCount(addend);
  } else if (addend.is_number()) {
    sum = sum.get<double>() + addend.get<double>();
  }
}

// Replaces a mean with its weighted value and its weight, which can be summed.
void AddWeight(Json& mean, double weight) { mean = {mean.get<double>() * weight, weight}; }

double ComputeRate(const Json& numerator, const Json& denominator) {
  constexpr double kPrecision = 1e6;
  if (denominator == 0) return 0;
  return std::round(numerator.get<double>() / denominator.get<double>() * kPrecision) / kPrecision;
}

// Calls visit(mean, weight) for the values of `report` that no counts determine.
template <typename Visitor>
void VisitMeans(Json& report, Visitor visit) {
  for (const char* stage : kStages) {
    Json& summary = report.at("summary").at(stage);
    visit(summary.at("gc_content"), summary.at("total_bases").get<double>());
  }
  for (Json& section : report) {
    if (!section.contains("quality_curves")) continue;
    for (const char* name : {"quality_curves", "content_curves"}) {
      for (Json& curve : section.at(name)) {
        for (Json& mean : curve.get_ref<Json::array_t&>()) {
          visit(mean, section.at("total_reads").get<double>());
        }
      }
    }
  }
}

void DeriveSummary(Json& report, const std::string& stage) {
  Json& summary = report.at("summary").at(stage);
  summary["q20_rate"] = ComputeRate(summary.at("q20_bases"), summary.at("total_bases"));
  summary["q30_rate"] = ComputeRate(summary.at("q30_bases"), summary.at("total_bases"));
  for (const std::string mate : {"read1", "read2"}) {
    if (!summary.contains(mate + "_mean_length")) continue;
    const std::string name = absl::StrCat(mate, "_", stage);
    const Json& reads = report.at(report.contains(name) ? name : "merged_and_filtered");
    summary[mate + "_mean_length"] =
        GetCount(reads.at("total_bases")) / std::max(GetCount(reads.at("total_reads")), 1UL);
  }
}

void DeriveValues(Json& report) {
  VisitMeans(report,
             [](Json& mean, double /*weight*/) { mean = ComputeRate(mean.at(0), mean.at(1)); });
  for (const char* stage : kStages) DeriveSummary(report, stage);
  const auto format_cycles = [&report](const char* name) {
    return report.at(name).at("total_cycles").dump() + " cycles";
  };
  const std::string first_cycles = format_cycles("read1_before_filtering");
  report["summary"]["sequencing"] = report.contains("read2_before_filtering")
                                        ? absl::StrCat("paired end (", first_cycles, " + ",
                                                       format_cycles("read2_before_filtering"), ")")
                                        : absl::StrCat("single end (", first_cycles, ")");
  if (!report.contains("insert_size")) return;
  const auto counts = report["insert_size"].at("histogram").get<std::vector<double>>();
  report["insert_size"]["peak"] = std::ranges::max_element(counts) - counts.begin();
}

absl::Status MakeReportError(const Json::exception& error) {
  return absl::FailedPreconditionError(absl::StrCat("it is not a report of fastp: ", error.what()));
}

}  // namespace

struct FastpReportMerger::State {
  Json sums;
};

FastpReportMerger::FastpReportMerger() : state_(std::make_unique<State>()) {}
FastpReportMerger::~FastpReportMerger() = default;

absl::StatusOr<std::string> FastpReportMerger::AddContent(std::string content) {
  try {
    Json report = Json::parse(content);
    report.erase("duplication");
    VisitMeans(report, AddWeight);
    AddValues(report, state_->sums);
  } catch (const Json::exception& error) {
    return MakeReportError(error);
  }
  return "";
}

absl::StatusOr<std::string> FastpReportMerger::FinishFile() {
  try {
    Json report = state_->sums;
    DeriveValues(report);
    return report.dump(/*indent=*/1, '\t') + "\n";
  } catch (const Json::exception& error) {
    return MakeReportError(error);
  }
}

}  // namespace flockfork
