#include "map/mergers/merge_plan.h"

#include <absl/strings/str_replace.h>

#include "map/mergers/kraken_report_merger.h"
#include "map/mergers/option_values.h"
#include "map/mergers/star_plan.h"
#include "map/mergers/summary_merger.h"

namespace flockfork {
namespace {

// Resolves --db as kraken2 does.
std::filesystem::path FindKrakenDatabase(std::span<const std::string> command) {
  const auto get_variable = [](const char* name) {
    return std::string(absl::NullSafeStringView(getenv(name)));
  };
  std::filesystem::path name = GetOptionValue(command, "--db", get_variable("KRAKEN2_DEFAULT_DB"));
  if (name.has_parent_path()) return name;
  const std::vector<std::string> directories = absl::StrSplit(get_variable("KRAKEN2_DB_PATH"), ':');
  for (const std::string& directory : directories) {
    if (std::error_code error; is_directory(directory / name, error)) return directory / name;
  }
  return name;
}

absl::Status AddKrakenMergers(MergePlan& plan) {
  std::string report_path = GetOptionValue(plan.command, "--report");
  for (const char* option : {"--report-minimizer-data", "--use-mpa-style"}) {
    if (FindOption(plan.command, option).empty()) continue;
    report_path.clear();
    if (plan.collects_files) break;
    return absl::InvalidArgumentError(absl::StrCat(
        "reports with ", option,
        " cannot be merged; remove it, or keep each task's report with --collect-directory"));
  }
  if (!report_path.empty()) {
    plan.file_mergers[report_path] =
        std::make_shared<KrakenReportMerger>(FindKrakenDatabase(plan.command) / "taxo.k2d");
  }
  for (const char* option : {"--output", "--classified-out", "--unclassified-out"}) {
    const std::string path = GetOptionValue(plan.command, option);
    if (path.empty()) continue;
    for (const char* mate_suffix : {"#", "_1", "_2"}) {
      plan.file_mergers[absl::StrReplaceAll(path, {{"#", mate_suffix}})] =
          std::make_shared<ConcatenationMerger>();
    }
  }
  return absl::OkStatus();
}

void AddSummaryMergers(MergePlan& plan) {
  plan.log_merger = std::make_shared<SummaryMerger>();
  if (const std::string path = GetOptionValue(plan.command, "--summary-file"); !path.empty()) {
    plan.file_mergers[path] = std::make_shared<SummaryMerger>();
  }
}

}  // namespace

absl::StatusOr<MergePlan> CreateMergePlan(std::vector<std::string> command, bool collects_files) {
  const std::string name = std::filesystem::path(command.at(0)).filename();
  MergePlan plan{.command = std::move(command), .collects_files = collects_files};
  if (name.starts_with("STAR")) FF_RETURN_IF_ERROR(AddStarMergers(plan));
  if (name == "kraken2") FF_RETURN_IF_ERROR(AddKrakenMergers(plan));
  if (name.starts_with("bowtie2") || name.starts_with("hisat2")) AddSummaryMergers(plan);
  if (name == "bowtie2" || name == "hisat2") plan.read_extractor.TakeOptions(plan.command);
  return plan;
}

}  // namespace flockfork
