#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>

#include "base/status.h"
#include "proto/map.pb.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Ensures that the tasks whose output counts have found one version of each file, on whichever
// hosts and in whichever forks they have run. Not thread-safe.
class ReadFileVersions {
 public:
  // `serialized_list` is TaskOutput::read_files. Returns FailedPrecondition with the path of a file
  // that differs from an earlier task's, or from that at the capture of a stored `program`.
  absl::Status AddTask(const std::string& serialized_list,
                       const proto::ProgramDescription& program);

 private:
  using File = proto::ReadFileList::File;

  struct Directory {
    // Returns whether a listing lacks the name of `file`, which a task has read.
    bool LacksFile(const File& file) const;

    absl::flat_hash_map<std::string, File> files;              // By path. A read replaces a lookup.
    std::optional<absl::flat_hash_set<uint32_t>> name_hashes;  // Those of all listings.
    std::optional<int64_t> listing_time_ns;                    // If all listings have the same.
  };

  absl::Status CompareWithCapture(const File& file, const std::string& boot_id,
                                  const proto::ProgramDescription& program);
  absl::Status AddFile(const File& file, const std::string& boot_id);
  absl::Status AddLink(const proto::ReadFileList::Link& link, const std::string& boot_id,
                       const proto::ProgramDescription& program);
  absl::Status AddListing(const proto::ReadFileList::Listing& listing, const std::string& boot_id);

  // By the boot ID, which is empty unless the entries are local, and the path.
  absl::flat_hash_map<std::pair<std::string, std::string>, Directory> directories_;
  absl::flat_hash_map<std::pair<std::string, std::string>, std::string> canonical_paths_;
  absl::flat_hash_map<std::string, proto::ProgramDescription::CapturedFile> captured_files_;
};

}  // namespace flockfork
