#include "genomics/mergers/merged_files.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>

#include <future>

#include "genomics/mergers/alignment_mergers.h"
#include "genomics/mergers/junction_merger.h"
#include "genomics/mergers/kraken_report_merger.h"
#include "genomics/mergers/star_count_mergers.h"
#include "genomics/mergers/summary_merger.h"
#include "output/output_path.h"
#include "output/path_lock.h"

namespace flockfork {

namespace fs = std::filesystem;
using PlannedFile = proto::MergePlan::File;

namespace {

bool HasFormat(const proto::MergePlan& plan, PlannedFile::Format format) {
  return std::ranges::count(plan.files(), format, &PlannedFile::format) > 0;
}

// Such a plan lists each file that STAR might write, whatever its options are.
bool IsStarPlan(const proto::MergePlan& plan) { return HasFormat(plan, PlannedFile::STAR_LOG); }

}  // namespace

bool HasResultFiles(const proto::MergePlan& plan) {
  return HasFormat(plan, PlannedFile::CONCATENATED) && !IsStarPlan(plan);
}

fs::path SelectMergedPath(const proto::ProgramDescription& program, const fs::path& path,
                          const MergeOptions& options) {
  if (options.destinations.contains(path)) return options.destinations.at(path);
  if (options.file_prefix.has_value() && path.parent_path() != "/dev") {
    return *options.file_prefix + path.filename().native();
  }
  return program.is_resident() && !options.has_own_program ? path
                                                           : program.working_directory() / path;
}

std::unique_ptr<FileMerger> CreateMerger(PlannedFile::Format format, const proto::MergePlan& plan) {
  switch (format) {
    case PlannedFile::SAM:
      return std::make_unique<SamMerger>();
    case PlannedFile::BAM:
      return std::make_unique<BamMerger>();
    case PlannedFile::STAR_JUNCTIONS:
      return std::make_unique<JunctionMerger>(plan);
    case PlannedFile::STAR_GENE_COUNTS:
      return std::make_unique<GeneCountMerger>();
    case PlannedFile::STAR_LOG:
      return std::make_unique<StarLogMerger>();
    case PlannedFile::KRAKEN_REPORT:
      return std::make_unique<KrakenReportMerger>(plan.taxonomy());
    case PlannedFile::ALIGNMENT_SUMMARY:
      return std::make_unique<SummaryMerger>();
    default:
      return std::make_unique<ConcatenationMerger>();
  }
}

proto::ReadExtraction GetReadExtraction(const proto::MergePlan& plan) {
  proto::ReadExtraction extraction;
  *extraction.mutable_files() = plan.read_files();
  extraction.set_omits_unaligned_records(plan.omits_unaligned_records());
  return extraction;
}

absl::Status MergedFiles::StartMerge(const proto::ProgramDescription& program,
                                     MergeOptions options) {
  const proto::MergePlan& plan = program.merge_plan();
  if (!plan.refusal_reason().empty() && !options.collects_files) {
    return absl::InvalidArgumentError(plan.refusal_reason());
  }
  options_ = std::move(options);
  has_shared_paths_ =
      program.is_resident() && !options_.has_own_program && !options_.file_prefix.has_value();
  const fs::path working_directory = program.working_directory();
  const auto get_destination = [&](const fs::path& path) {
    return SelectMergedPath(program, path, options_);
  };
  for (const PlannedFile& file : plan.files()) {
    std::error_code error;
    const fs::path path = working_directory / file.path();
    const fs::path real_path = weakly_canonical(ResolveOutputPath(path).value_or(path), error);
    files_.push_back({error ? path : real_path, get_destination(file.path()), file.format()});
  }
  for (const proto::MergePlan::ReadFile& file : plan.read_files()) {
    files_.push_back({file.path(), get_destination(file.path())});
  }
  for (File& file : files_) {
    if (std::error_code error; is_fifo(file.destination, error)) {
      file.fifo_path_fd.Reset(open(file.destination.c_str(), O_PATH | O_CLOEXEC));
    }
  }
  plan_ = plan;
  CreateMergers();
  return absl::OkStatus();
}

void MergedFiles::CreateMergers() {
  for (File& file : files_) {
    file.merger = CreateMerger(file.format, plan_);
    file.task_count = 0;
  }
  task_count_ = 0;
  if (plan_.merges_summary()) log_merger_ = std::make_unique<SummaryMerger>();
}

bool MergedFiles::HasPipe() const {
  return std::ranges::any_of(files_, [](const File& file) {
    std::error_code error;
    return is_fifo(file.destination, error);
  });
}

absl::Status MergedFiles::RestartMerge() {
  if (HasPipe()) {
    return absl::FailedPreconditionError(
        "a host was lost after a FIFO had received a merged file, and the program aligned reads "
        "differently when it ran again; make that file a regular one");
  }
  CreateMergers();
  const absl::MutexLock lock(&mutex_);
  for (const auto& [path, output] : outputs_) output.Discard();
  outputs_.clear();
  return absl::OkStatus();
}

std::string MergedFiles::RestoreHeader(const proto::ProgramDescription& program) {
  std::map<std::string, std::string> replacements;
  for (const auto& replacement : program.merge_plan().header_replacements()) {
    replacements[replacement.text()] = replacement.original_text();
  }
  return absl::StrReplaceAll(program.output(), replacements);
}

absl::Status MergedFiles::AddTaskOutput(const TaskOutput& output) {
  if (log_merger_ != nullptr) FF_RETURN_IF_ERROR(log_merger_->AddContent(output.log_tail).status());
  std::map<size_t, std::string> paths_by_index;
  std::map<size_t, absl::StatusOr<std::string>> parts_by_index;
  for (const TaskFile& task_file : output.files) {
    if (options_.collects_files && !HasMerger(task_file)) continue;
    FF_ASSIGN_OR_RETURN(const size_t index, FindFileIndex(task_file.path));
    if (const auto [other, is_new] = paths_by_index.emplace(index, task_file.path); !is_new) {
      return absl::FailedPreconditionError(
          absl::StrFormat("%s and %s have the same base name, but only one has a merger",
                          other->second, task_file.path));
    }
    FF_ASSIGN_OR_RETURN(std::string content, DecompressFile(task_file));
    File& file = files_[index];
    ++file.task_count;
    if (!std::exchange(file.is_claimed, true)) FF_RETURN_IF_ERROR(ClaimDestination(file));
    const auto& part = parts_by_index[index] = file.merger->AddContent(std::move(content));
    if (!part.ok()) return WriteResult(file, part);
  }
  FF_RETURN_IF_ERROR(WriteTaskParts(parts_by_index));
  ++task_count_;
  // kraken2 exits with status 0 after it has failed to open a file.
  for (const File& file : files_) {
    if (file.task_count == 0 || file.task_count == task_count_) continue;
    return absl::DataLossError(
        absl::StrFormat("cannot merge %s: only %d of the first %d tasks have written it",
                        file.destination.native(), file.task_count, task_count_));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> MergedFiles::FinishFiles(const FileHandler& stage_file) {
  for (const File& file : files_) {
    if (file.task_count > 0) FF_RETURN_IF_ERROR(WriteResult(file, file.merger->FinishFile()));
  }
  const absl::MutexLock lock(&mutex_);
  if (is_discarded_) return absl::CancelledError();
  for (auto& [path, output] : outputs_) FF_RETURN_IF_ERROR(output.PrepareCommit());
  for (auto& [path, output] : outputs_) {
    if (!output.IsStream()) FF_RETURN_IF_ERROR(stage_file(output, has_shared_paths_));
  }
  outputs_.clear();  // A wrapper script can wait for the reader of a FIFO.
  return log_merger_ == nullptr ? "" : log_merger_->FinishFile();
}

void MergedFiles::DiscardFiles() {
  const absl::MutexLock lock(&mutex_);
  is_discarded_ = true;
  for (const auto& [path, output] : outputs_) output.Discard();
}

// A clone's host can resolve directories differently, so a unique base name matches too.
absl::StatusOr<size_t> MergedFiles::FindFileIndex(const fs::path& task_path) const {
  std::vector<size_t> candidates;
  for (size_t index = 0; index < files_.size(); ++index) {
    if (files_[index].task_path == task_path) return index;
    if (files_[index].task_path.filename() == task_path.filename()) candidates.push_back(index);
  }
  if (candidates.size() == 1) return candidates[0];
  return absl::FailedPreconditionError(absl::StrCat(
      "the program writes to ", task_path.native(),
      ", where the clones' output would be lost, since that file has no merger; remove its option, "
      "or keep each task's files with --collect-directory"));
}

// One reader can open several FIFOs in any order and read them in lockstep, so each has a thread.
absl::Status MergedFiles::WriteTaskParts(
    const std::map<size_t, absl::StatusOr<std::string>>& parts_by_index) {
  std::vector<std::future<absl::Status>> writes;
  for (const auto& entry : parts_by_index) {
    const File& file = files_[entry.first];
    std::error_code error;
    const auto policy =
        is_fifo(file.destination, error) ? std::launch::async : std::launch::deferred;
    writes.push_back(std::async(policy, [this, &file, &entry]() -> absl::Status {
      if (file.task_count == 1) FF_RETURN_IF_ERROR(OpenOutput(file));
      return WriteResult(file, entry.second);
    }));
  }
  for (std::future<absl::Status>& write : writes) FF_RETURN_IF_ERROR(write.get());
  return absl::OkStatus();
}

absl::Status MergedFiles::ClaimDestination(File& file) {
  constexpr char kAdvice[] = "; select other paths for the merged files with --file-prefix";
  const fs::path& path = file.destination;
  const bool has_alignments = file.format == PlannedFile::SAM || file.format == PlannedFile::BAM;
  if (options_.has_read_groups && has_alignments) {
    return absl::InvalidArgumentError(
        absl::StrCat("--read-group applies only to --output, but STAR also writes alignments to ",
                     path.native(), "; give STAR --outSAMattrRGline instead"));
  }
  if (options_.has_bam_input && has_alignments) {
    return absl::InvalidArgumentError(absl::StrCat(
        "only --output keeps the tags of a BAM input, but STAR writes alignments to ",
        path.native(),
        "; use --outStd SAM, or drop the tags by converting the input with `samtools fastq`"));
  }
  if (options_.has_bam_input && file.format == PlannedFile::CONCATENATED && IsStarPlan(plan_)) {
    return absl::InvalidArgumentError(absl::StrCat(
        "only --output keeps the tags of a BAM input, but STAR writes reads to ", path.native(),
        "; use --outSAMunmapped Within, or drop the tags by converting the input with `samtools "
        "fastq`"));
  }
  std::error_code error;
  create_directories(path.parent_path(), error);
  if (std::ranges::any_of(options_.job_paths, std::bind_front(IsSameFile, path))) {
    return absl::InvalidArgumentError(absl::StrCat("the merged file ", path.native(),
                                                   " would overwrite an input or output of the job",
                                                   kAdvice));
  }
  options_.job_paths.push_back(path);
  if (has_shared_paths_ && options_.locks_paths && !is_character_file(path, error)) {
    absl::StatusOr<UniqueFd> lock = LockPath(path);
    if (!lock.ok()) return {lock.status().code(), absl::StrCat(lock.status().message(), kAdvice)};
    file.lock = *std::move(lock);
  }
  return absl::OkStatus();
}

absl::Status MergedFiles::OpenOutput(const File& file) {
  const fs::path& path = file.destination;
  // Without mutex_, since opening a FIFO can block.
  FF_ASSIGN_OR_RETURN(OutputFile output, OutputFile::CreateUnchecked(path));
  const absl::MutexLock lock(&mutex_);
  if (is_discarded_) output.Discard();
  outputs_.emplace(path, std::move(output));
  return absl::OkStatus();
}

absl::Status MergedFiles::WriteResult(const File& file, const absl::StatusOr<std::string>& result) {
  if (!result.ok()) return AddContext(result.status(), "cannot merge " + file.destination.native());
  absl::ReleasableMutexLock lock(&mutex_);
  OutputFile& output = outputs_.at(file.destination);
  lock.Release();
  return output.Write(*result);
}

}  // namespace flockfork
