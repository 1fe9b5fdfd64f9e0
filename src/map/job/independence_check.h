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

// Fails if the header of a record of `task` is among the refused_headers of `program`.
absl::Status CheckRefusedHeaders(const proto::ProgramDescription& program, const InputTask& task);

// Applies the first_name_rules of `program` to consecutive tasks.
class FirstNameCheck {
 public:
  explicit FirstNameCheck(const proto::ProgramDescription& program) : program_(program) {}

  absl::Status AddTask(const InputTask& task);

 private:
  const proto::ProgramDescription& program_;
  std::optional<std::string> first_name_;  // Of the whole input.
};

}  // namespace flockfork
