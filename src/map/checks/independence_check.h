// The conditions under which a job may cut its input, besides the split check.
#pragma once

#include <optional>
#include <string>

#include "genomics/reads/task_cutter.h"
#include "proto/map.pb.h"

namespace flockfork {

// The error for a `program` that no profile vouches for, in a job without --assume-independent.
absl::Status MakeUnlistedCommandError(const proto::ProgramDescription& program);

// Returns the header lines of a task's normalized FASTA or FASTQ `text`.
std::vector<absl::string_view> ListHeaderLines(const std::string& text);

// Applies the first_name_rules and refused_headers of `program` to consecutive tasks. The scans
// match the globs, so a task is read only to describe an error.
class HeaderCheck {
 public:
  explicit HeaderCheck(const proto::ProgramDescription& program) : program_(program) {}

  void AddGlobs(CutOptions& options) const;
  absl::Status AddTask(const TaskCutter& cutter, const InputTask& task);

 private:
  absl::Status CheckFirstName(const TaskCutter& cutter, const InputTask& task) const;
  absl::Status CheckRefusedHeaders(const TaskCutter& cutter, const InputTask& task) const;

  const proto::ProgramDescription& program_;
  std::optional<InputTask> first_task_;
};

}  // namespace flockfork
