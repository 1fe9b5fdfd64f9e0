#include "map/mergers/merged_files.h"

#include <absl/strings/str_replace.h>

#include <iostream>

namespace flockfork {

namespace fs = std::filesystem;

std::string MergedFiles::RestoreCommand(const std::string& header) const {
  return absl::StrReplaceAll(header, plan_.header_replacements);
}

absl::Status MergedFiles::AddTaskOutput(const TaskOutput& output) {
  if (plan_.log_merger != nullptr)
    FF_RETURN_IF_ERROR(plan_.log_merger->AddContent(output.log_tail).status());
  if (!NeedsTaskFiles()) return absl::OkStatus();
  for (const TaskFile& file : output.files) {
    if (plan_.collects_files && !HasMerger(file)) continue;
    FF_ASSIGN_OR_RETURN(const fs::path path, FindDestination(file.path));
    FF_ASSIGN_OR_RETURN(std::string content, DecompressFile(file));
    FileMerger* const merger = active_mergers_[path] = plan_.file_mergers.at(path).get();
    FF_RETURN_IF_ERROR(WriteResult(path, merger->AddContent(std::move(content))));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> MergedFiles::ExtractReads(std::string_view text) {
  if (!plan_.read_extractor.IsEnabled()) return text;
  FF_ASSIGN_OR_RETURN(ReadExtractor::Result result,
                      plan_.read_extractor.SplitOutput({text.data(), text.size()}));
  for (auto& [path, content] : result.contents_by_path) {
    FF_RETURN_IF_ERROR(WriteResult(path, std::move(content)));
  }
  remaining_text_ = std::move(result.sam);
  return std::string_view(remaining_text_);
}

absl::Status MergedFiles::FinishFiles() {
  for (const auto& [path, merger] : active_mergers_)
    FF_RETURN_IF_ERROR(WriteResult(path, merger->FinishFile()));
  if (plan_.log_merger == nullptr) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::string log, plan_.log_merger->FinishFile());
  std::cerr << log;
  return absl::OkStatus();
}

absl::Status MergedFiles::CommitFiles() {
  const absl::MutexLock lock(&mutex_);
  for (auto& [path, output] : outputs_) FF_RETURN_IF_ERROR(output.Commit());
  return absl::OkStatus();
}

void MergedFiles::DiscardFiles() {
  const absl::MutexLock lock(&mutex_);
  is_discarded_ = true;
  for (const auto& [path, output] : outputs_) output.Discard();
}

// A clone's host can resolve directories differently, so a unique base name matches too.
absl::StatusOr<fs::path> MergedFiles::FindDestination(const fs::path& task_path) const {
  std::vector<fs::path> candidates;
  for (const auto& [path, merger] : plan_.file_mergers) {
    if (std::error_code error; weakly_canonical(absolute(path, error), error) == task_path)
      return path;
    if (path.filename() == task_path.filename()) candidates.push_back(path);
  }
  if (candidates.size() == 1) return candidates[0];
  return absl::FailedPreconditionError(absl::StrCat(
      "the program writes to ", task_path.native(),
      ", where the clones' output would be lost, since that file has no merger; remove its option, "
      "or keep each task's files with --collect-directory"));
}

absl::StatusOr<OutputFile*> MergedFiles::OpenOutput(const fs::path& path) {
  absl::ReleasableMutexLock lookup_lock(&mutex_);
  if (outputs_.contains(path)) return &outputs_.at(path);
  lookup_lock.Release();  // Opening a FIFO can block.
  FF_ASSIGN_OR_RETURN(OutputFile output, OutputFile::Create(path, /*allows_gzip=*/true));
  const absl::MutexLock lock(&mutex_);
  if (is_discarded_) output.Discard();
  return &outputs_.emplace(path, std::move(output)).first->second;
}

absl::Status MergedFiles::WriteResult(const fs::path& path,
                                      const absl::StatusOr<std::string>& result) {
  if (!result.ok()) return AddContext(result.status(), "cannot merge " + path.native());
  FF_ASSIGN_OR_RETURN(OutputFile* const output, OpenOutput(path));
  return output->Write(*result);
}

}  // namespace flockfork
