#include "genomics/mergers/merge_plan.h"

#include <absl/strings/str_replace.h>

#include "genomics/mergers/kraken_report_merger.h"
#include "genomics/mergers/option_values.h"
#include "genomics/mergers/read_file_options.h"
#include "genomics/mergers/star_plan.h"
#include "output/output_path.h"

namespace flockfork {
namespace {

using File = proto::MergePlan::File;

// Debian's STAR is a script that selects the executable.
bool IsStar(const ProcessDescription& process) {
  return process.executable_name.starts_with("STAR") ||
         (process.command_name.starts_with("STAR") && !IsScript(process));
}

bool IsKraken(const ProcessDescription& process) {
  return process.executable_name == "classify" && !FindOption(process.arguments, "-H").empty();
}

void AddFile(const std::string& path, File::Format format, proto::MergePlan& plan) {
  if (path.empty() || path == "-") return;
  File& file = *plan.add_files();
  file.set_path(path);
  file.set_format(format);
}

void AddKrakenFiles(const ProcessDescription& process, proto::MergePlan& plan) {
  for (const char* option : {"-O", "-C", "-U"}) {
    const std::string path = GetOptionValue(process.arguments, option);
    AddFile(path, File::CONCATENATED, plan);
    if (path.find('#') == std::string::npos) continue;
    for (const char* mate_suffix : {"_1", "_2"}) {
      AddFile(absl::StrReplaceAll(path, {{"#", mate_suffix}}), File::CONCATENATED, plan);
    }
  }
  if (!DescribeUnmergeableOption(process).empty()) return;
  AddFile(GetOptionValue(process.arguments, "-R"), File::KRAKEN_REPORT, plan);
}

void AddStarFiles(const ProcessDescription& process, proto::MergePlan& plan) {
  const std::string prefix = GetOptionValue(process.arguments, "--outFileNamePrefix");
  AddFile(prefix + "SJ.out.tab", File::STAR_JUNCTIONS, plan);
  AddFile(prefix + "ReadsPerGene.out.tab", File::STAR_GENE_COUNTS, plan);
  AddFile(prefix + "Log.final.out", File::STAR_LOG, plan);
  AddFile(prefix + "Aligned.out.sam", File::SAM, plan);
  AddFile(prefix + "Aligned.out.bam", File::BAM, plan);
  AddFile(prefix + "Aligned.toTranscriptome.out.bam", File::BAM, plan);
  AddFile(prefix + "Unmapped.out.mate1", File::CONCATENATED, plan);
  AddFile(prefix + "Unmapped.out.mate2", File::CONCATENATED, plan);
}

bool WritesSummary(const ProcessDescription& process) {
  const std::string& name = process.executable_name;
  return name.starts_with("bowtie2-align") || name.starts_with("hisat2-align");
}

// Returns a plan that has only the files.
proto::MergePlan PlanFiles(const ProcessDescription& process) {
  proto::MergePlan plan;
  if (IsKraken(process)) AddKrakenFiles(process, plan);
  if (IsStar(process)) AddStarFiles(process, plan);
  if (WritesSummary(process)) {
    AddFile(GetOptionValue(process.arguments, "--summary-file"), File::ALIGNMENT_SUMMARY, plan);
  }
  return plan;
}

// What a task writes to a descriptor or a device reaches no merger.
absl::Status CheckFilesAreMergeable(const ProcessDescription& process) {
  const proto::MergePlan plan = PlanFiles(process);
  for (const File& file : plan.files()) {
    const std::filesystem::path path =
        ResolveOutputPath(process.working_directory / file.path()).value_or("");
    std::error_code error;
    const bool is_mergeable = IsDescriptorLink(path)
                                  ? path.filename() == "1" && file.format() == File::CONCATENATED
                                  : path == "/dev/null" || !is_character_file(path, error);
    if (is_mergeable) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "each task would write its own part to ", file.path(),
        ", where the parts cannot be merged; give the program a file or a FIFO instead"));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<std::string>> RewriteArguments(const ProcessDescription& process,
                                                          proto::MergePlan& plan) {
  FF_RETURN_IF_ERROR(CheckFilesAreMergeable(process));
  if (IsStar(process)) return DisableJunctionFilters(process, plan);
  if (process.command_name == "bowtie2" || process.command_name == "hisat2") {
    return TakeReadFileOptions(process, plan);
  }
  return process.arguments;
}

absl::Status AddMergedFiles(const ProcessDescription& process, proto::MergePlan& plan) {
  plan.set_refusal_reason(DescribeUnmergeableOption(process));
  FF_RETURN_IF_ERROR(CheckFilesAreMergeable(process));
  plan.MergeFrom(PlanFiles(process));
  plan.set_merges_summary(WritesSummary(process));
  plan.set_needs_read_names(WritesSummary(process) || IsKraken(process));
  if (IsStar(process)) {
    for (const std::string& name : ReadStarChromosomeNames(process))
      plan.add_chromosome_names(name);
  }
  if (!IsKraken(process)) return absl::OkStatus();
  plan.set_repeats_last_fasta_line(!FindOption(process.arguments, "-P").empty() ||
                                   !FindOption(process.arguments, "-S").empty());
  if (std::ranges::count(plan.files(), File::KRAKEN_REPORT, &File::format) == 0)
    return absl::OkStatus();
  return ReadTaxonomy(process.LocateFile(GetOptionValue(process.arguments, "-t")),
                      *plan.mutable_taxonomy());
}

std::vector<std::string> ListMergedPaths(const ProcessDescription& process) {
  const proto::MergePlan plan = PlanFiles(process);
  std::vector<std::string> paths;
  for (const File& file : plan.files()) paths.push_back(process.working_directory / file.path());
  return paths;
}

std::string DescribeUnmergeableOption(const ProcessDescription& process) {
  if (IsStar(process) &&
      std::ranges::count(GetStarOptionValues(process, "--outSAMtype"), "SortedByCoordinate") > 0) {
    return "--outSAMtype BAM SortedByCoordinate would sort each task alone; use flockfork map "
           "--sort --output Aligned.sortedByCoord.out.bam -- STAR --outStd SAM, without "
           "--outSAMtype";
  }
  if (process.executable_name == "minimap2" &&
      !FindOption(process.arguments, "--split-prefix").empty()) {
    return "--split-prefix is not supported: minimap2 would load every further part of the index "
           "again for each task; remove the option, and build an index of one part, which a host "
           "holds only once:\n  minimap2 -x PRESET -I 100G -d ref.mmi ref.fa";
  }
  for (const auto& [flag, option] :
       {std::pair{"-K", "--report-minimizer-data"}, {"-m", "--use-mpa-style"}}) {
    if (!IsKraken(process) || FindOption(process.arguments, flag).empty()) continue;
    return absl::StrCat(
        "reports with ", option,
        " cannot be merged; remove it, or keep each task's report with --collect-directory");
  }
  return "";
}

}  // namespace flockfork
