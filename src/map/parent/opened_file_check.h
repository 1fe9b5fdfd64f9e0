// A file that tasks open after the fork point must have one content for all of them and for the
// parent. journal/bugs/index_opened_after_fork.md has the design.
#pragma once

#include <map>

#include "map/parent/job_parent.h"
#include "map/profiles/process_description.h"

namespace flockfork {

// Fails unless `parent` would read the same bytes from each of `files`.
absl::Status CompareWithParentFiles(const ProcessDescription& parent,
                                    std::span<const OpenedFile> files);

// Compares a file with the parent's when a task first reports it, and with that report afterwards.
class OpenedFileCheck {
 public:
  explicit OpenedFileCheck(JobParent& parent) : parent_(parent) {}

  absl::Status CheckTaskOutput(const TaskOutput& output);

 private:
  JobParent& parent_;
  std::map<std::string, OpenedFile> files_by_path_;
};

}  // namespace flockfork
