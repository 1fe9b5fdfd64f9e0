#include "images/description_migration.h"

#include "process/mounts.h"
#include "proto/map.pb.h"

namespace flockfork {

std::string MigrateProgramDescription(const std::string& description, int64_t fork_time_ns,
                                      proto::Descriptor& descriptor) {
  proto::ProgramDescription program;
  if (!program.ParseFromString(description) || program.capture_time_ns() != 0) return description;
  descriptor.set_lacks_open_file_lookups(true);
  program.set_capture_time_ns(fork_time_ns);
  for (const proto::Mount& mount : descriptor.mounts()) {
    if (mount.machine_key().empty()) continue;
    program.set_capture_boot_id(mount.machine_key().substr(0, GetBootId().size()));
    break;
  }
  return program.SerializeAsString();
}

}  // namespace flockfork
