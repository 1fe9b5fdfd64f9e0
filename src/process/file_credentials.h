#pragma once

#include <linux/capability.h>
#include <sys/types.h>

#include <array>
#include <vector>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Returns the credentials with which the guest accesses the host's files. The capabilities of a
// user namespace do not apply to those.
proto::Credentials GetHostCredentials(const proto::Descriptor& descriptor);

// Gives the calling thread the file system IDs and groups of a guest, and takes away the
// capabilities that override file permissions unless the guest is root and has them.
class ScopedFileCredentials {
 public:
  explicit ScopedFileCredentials(const proto::Credentials& credentials);
  ScopedFileCredentials(const ScopedFileCredentials&) = delete;
  ~ScopedFileCredentials();

 private:
  std::array<__user_cap_data_struct, 2> daemon_capabilities_{};
  std::vector<gid_t> daemon_groups_;
  int daemon_gid_ = 0;
  int daemon_uid_ = 0;
};

}  // namespace flockfork
