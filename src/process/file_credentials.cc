#include "process/file_credentials.h"

#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr int kFileSystemIdIndex = 3;

// `syscall_number` is SYS_capget or SYS_capset.
void TransferCapabilities(int syscall_number, std::array<__user_cap_data_struct, 2>& capabilities) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  syscall(syscall_number, &header, capabilities.data());
}

}  // namespace

proto::Credentials GetHostCredentials(const proto::Descriptor& descriptor) {
  proto::Credentials credentials = descriptor.threads(0).credentials();
  if (descriptor.confinement().has_user_namespace()) credentials.clear_effective_capabilities();
  return credentials;
}

// The C library's setgroups would apply to all threads.
ScopedFileCredentials::ScopedFileCredentials(const proto::Credentials& credentials)
    : daemon_groups_(getgroups(0, nullptr)) {
  FF_CHECK(getgroups(static_cast<int>(daemon_groups_.size()), daemon_groups_.data()) >= 0);
  TransferCapabilities(SYS_capget, daemon_capabilities_);
  auto capabilities = daemon_capabilities_;
  capabilities[0].effective &= credentials.effective_capabilities() |
                               ~(CAP_TO_MASK(CAP_DAC_OVERRIDE) | CAP_TO_MASK(CAP_DAC_READ_SEARCH));
  TransferCapabilities(SYS_capset, capabilities);
  const auto& groups = credentials.supplementary_groups();
  syscall(SYS_setgroups, groups.size(), groups.data());
  daemon_gid_ = setfsgid(credentials.group_ids(kFileSystemIdIndex));
  daemon_uid_ = setfsuid(credentials.user_ids(kFileSystemIdIndex));
}

ScopedFileCredentials::~ScopedFileCredentials() {
  setfsuid(daemon_uid_);
  setfsgid(daemon_gid_);
  syscall(SYS_setgroups, daemon_groups_.size(), daemon_groups_.data());
  TransferCapabilities(SYS_capset, daemon_capabilities_);
  prctl(PR_SET_DUMPABLE, 1);  // A change of one thread's IDs disables the daemon's core dumps.
}

}  // namespace flockfork
