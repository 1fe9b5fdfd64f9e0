#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <variant>

#include "base/unique_fd.h"
#include "job_files/job_file_client.h"
#include "proto/map_output.pb.h"

namespace flockfork {

// Keeps the means to write the parts of an upload again, as far as its limits and the disk allow.
// Thread-safe.
class PartSources {
 public:
  // For a part whose bytes are in job files.
  void AddRequest(const proto::WriteRequest& request, const JobFileClient& client);
  // Copies `bytes` into a spool file.
  void AddBytes(uint32_t part_index, std::string_view bytes);
  void ClearSources();

  absl::StatusOr<std::string> LoadPart(uint32_t part_index) const;

 private:
  struct SpoolExtent {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
  };

  mutable absl::Mutex mutex_;
  std::map<uint32_t, std::variant<proto::WriteRequest, SpoolExtent>> sources_
      ABSL_GUARDED_BY(mutex_);
  std::optional<JobFileClient> client_ ABSL_GUARDED_BY(mutex_);
  uint64_t request_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  UniqueFd spool_fd_ ABSL_GUARDED_BY(mutex_);
  uint64_t spool_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
