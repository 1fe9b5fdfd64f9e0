#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/status.h"
#include "proto/map.pb.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Ensures that the tasks whose output counts have read one version of each file, on whichever hosts
// and in whichever forks they have run. Not thread-safe.
class ReadFileVersions {
 public:
  // `serialized_list` is TaskOutput::read_files. Returns FailedPrecondition with the path of a file
  // that differs from an earlier task's, or is later than the capture of a stored `program`.
  absl::Status AddTask(const std::string& serialized_list,
                       const proto::ProgramDescription& program);

 private:
  // By the boot ID, which is empty unless the file is local, and the path.
  absl::flat_hash_map<std::pair<std::string, std::string>, proto::ReadFileList::File> first_reads_;
};

}  // namespace flockfork
