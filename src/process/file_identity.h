#pragma once

#include <sys/stat.h>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Whether `fd` is on a FUSE mount of another user or user namespace, as under rootless Apptainer.
// The daemon can neither open nor stat such a file, and its identity is empty.
bool HidesAttributes(int fd);

// fstat(2). If the file HidesAttributes, sets only its type and, unless `fd` is unreadable, its
// size.
bool ReadFileStatus(int fd, struct stat& status);

absl::StatusOr<proto::FileIdentity> GetFileIdentity(int fd);

// Opens the file behind `fd` again, as a new open file description.
UniqueFd ReopenFile(int fd, int flags);

}  // namespace flockfork
