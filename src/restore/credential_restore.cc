#include "restore/credential_restore.h"

#include <linux/capability.h>
#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

namespace flockfork {
namespace {

// PR_CAPBSET_READ returns 1 for the bounding set, and 0 for the kernel's other capabilities.
uint64_t ListCapabilities(int min_result) {
  uint64_t capabilities = 0;
  for (int capability = 0; capability < 64; ++capability) {
    if (prctl(PR_CAPBSET_READ, capability) >= min_result) capabilities |= uint64_t{1} << capability;
  }
  return capabilities;
}

// The daemon runs as root, so after its exec the init process has its whole bounding set.
uint64_t GetAvailableCapabilities(const Restorer& restorer) {
  static const uint64_t kBoundingSet = ListCapabilities(1);
  static const uint64_t kFullSet = ListCapabilities(0);
  return restorer.HasUserNamespace() ? kFullSet : kBoundingSet;
}

void SetCapabilities(uint64_t effective, uint64_t permitted, uint64_t inheritable,
                     Restorer& restorer, SyscallProgram& program) {
  const __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> words{};
  for (int shift = 0; __user_cap_data_struct & word : words) {
    const auto select = [&](uint64_t set) {
      return static_cast<uint32_t>((set & GetAvailableCapabilities(restorer)) >> shift);
    };
    word = {select(effective), select(permitted), select(inheritable)};
    shift += 32;
  }
  program.AddCall("capset", SYS_capset, restorer.PushValue(header), restorer.PushValue(words));
}

}  // namespace

void SetIds(const proto::Credentials& credentials, Restorer& restorer, SyscallProgram& program) {
  const auto& groups = credentials.supplementary_groups();
  const auto& gids = credentials.group_ids();
  const auto& uids = credentials.user_ids();
  program.AddCall("PR_SET_SECUREBITS", SYS_prctl, PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP);
  program.AddCall("setgroups", SYS_setgroups, groups.size(),
                  restorer.PushBytes({reinterpret_cast<const char*>(groups.data()),
                                      groups.size() * sizeof(gid_t)}));
  program.AddCall("setresgid", SYS_setresgid, gids[0], gids[1], gids[2]);
  program.AddCall("setfsgid", SYS_setfsgid, gids[3]);
  program.AddCall("setresuid", SYS_setresuid, uids[0], uids[1], uids[2]);
  program.AddCall("setfsuid", SYS_setfsuid, uids[3]);
}

void AssumeIdentity(const proto::Credentials& credentials, Restorer& restorer,
                    SyscallProgram& program) {
  if (!restorer.HasUserNamespace()) SetIds(credentials, restorer, program);
  SetCapabilities(credentials.effective_capabilities(), UINT64_MAX,
                  credentials.inheritable_capabilities(), restorer, program);
}

void RaiseCapabilities(const proto::Credentials& credentials, Restorer& restorer,
                       SyscallProgram& program) {
  SetCapabilities(UINT64_MAX, UINT64_MAX, credentials.inheritable_capabilities(), restorer,
                  program);
}

void DropPrivileges(const proto::Credentials& credentials, Restorer& restorer,
                    SyscallProgram& program) {
  RaiseCapabilities(credentials, restorer, program);
  program.AddCall("PR_CAP_AMBIENT", SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL);
  const uint64_t raised = credentials.ambient_capabilities() & GetAvailableCapabilities(restorer);
  const uint64_t dropped =
      GetAvailableCapabilities(restorer) & ~credentials.bounding_capabilities();
  for (int capability = 0; capability < 64; ++capability) {
    if ((raised >> capability & 1) != 0) {
      program.AddCall("PR_CAP_AMBIENT", SYS_prctl, PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE,
                      capability);
    }
    if ((dropped >> capability & 1) != 0) {
      program.AddCall("PR_CAPBSET_DROP", SYS_prctl, PR_CAPBSET_DROP, capability);
    }
  }
  program.AddCall("PR_SET_SECUREBITS", SYS_prctl, PR_SET_SECUREBITS, credentials.securebits());
  SetCapabilities(credentials.effective_capabilities(), credentials.permitted_capabilities(),
                  credentials.inheritable_capabilities(), restorer, program);
  if (credentials.no_new_privs()) {
    program.AddCall("PR_SET_NO_NEW_PRIVS", SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  }
}

}  // namespace flockfork
