#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// An open file description of a paused guest.
struct GuestFile {
  UniqueFd fd;  // The daemon's descriptor for it.
  struct stat status {};
  std::string path;
  std::string info;  // The text of /proc/PID/fdinfo/FD.
  int flags = 0;
  std::vector<proto::OpenFile::Number> numbers;

  bool IsReadable() const { return (flags & O_ACCMODE) != O_WRONLY && (flags & O_PATH) == 0; }
  bool IsWritable() const { return (flags & O_ACCMODE) != O_RDONLY; }
  bool HasNumber(int guest_fd) const;
  // "descriptor 3 (/path)", for messages.
  std::string GetName() const;
};

absl::StatusOr<std::vector<GuestFile>> ListGuestFiles(pid_t pid);

}  // namespace flockfork
