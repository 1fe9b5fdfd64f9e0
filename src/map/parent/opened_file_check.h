// A file that tasks open after the fork point must have one content for all of them and for the
// parent. journal/bugs/index_opened_after_fork.md has the design.
#pragma once

#include <map>

#include "genomics/profiles/process_description.h"
#include "map/parent/job_parent.h"

namespace flockfork {

// Fails unless `parent` would read the same bytes or entries from each of `files`. Its command
// has started at `start_time_ns`.
absl::Status CompareWithParentFiles(const ProcessDescription& parent, int64_t start_time_ns,
                                    std::span<const OpenedFile> files);

// The same for a container whose root is a FUSE mount that only its own user namespace can search.
absl::Status CompareWithFuseContainer(ProcessDescription parent, int64_t start_time_ns,
                                      int mount_namespace_fd, int root_fd,
                                      std::span<const OpenedFile> files);

// Compares a file with the parent's when a task first reports it, and with that report afterwards.
class OpenedFileCheck {
 public:
  explicit OpenedFileCheck(JobParent& parent) : parent_(parent) {}

  absl::Status CheckTaskOutput(const TaskOutput& output);

 private:
  JobParent& parent_;
  std::map<std::string, OpenedFile> files_by_path_;
  std::set<std::pair<std::string, size_t>> checked_listings_;  // A path, and a hash of its entries.
  std::set<std::string> checked_link_lookups_;
};

}  // namespace flockfork
