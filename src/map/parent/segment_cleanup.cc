#include "map/parent/segment_cleanup.h"

#include <sys/shm.h>

namespace flockfork {

void RemoveCreatedSegments(const std::set<pid_t>& creator_pids, std::time_t start_time) {
  shm_info usage{};
  const int last_index = shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&usage));
  for (int index = 0; index <= last_index; ++index) {
    shmid_ds attributes{};
    const int segment_id = shmctl(index, SHM_STAT, &attributes);
    // An older segment belongs to an earlier process with the same ID.
    if (segment_id >= 0 && creator_pids.contains(attributes.shm_cpid) &&
        attributes.shm_ctime >= start_time) {
      shmctl(segment_id, IPC_RMID, nullptr);
    }
  }
}

}  // namespace flockfork
