// Records and hosts for the tests of this directory.
#pragma once

#include "job_service/scheduling/job_scheduler.h"

namespace flockfork {

// A detached job that needs one whole host of MakeTestHost. Its ID sorts by `index`.
inline proto::JobRecord MakeTestJob(int index, uid_t owner_uid = 1000) {
  proto::JobRecord record;
  record.mutable_summary()->set_job_id(absl::StrFormat("j%019x-%d", index, owner_uid));
  record.mutable_summary()->set_is_detached(true);
  record.set_process_credentials("credentials");
  record.mutable_demand()->set_clone_count(1);
  record.mutable_demand()->set_core_count(4);
  return record;
}

inline proto::HostRecord MakeTestHost(size_t index) {
  proto::HostRecord record;
  record.mutable_host()->set_name(absl::StrCat("host", index));
  record.set_memory_bytes(uint64_t{1} << 34);
  record.set_core_count(4);
  record.set_max_clone_count(8);
  record.set_max_fork_count(8);
  return record;
}

}  // namespace flockfork
