#pragma once

namespace flockfork {

inline constexpr int kAdviceGuardInstall = 102;  // MADV_GUARD_INSTALL, from Linux 6.13 on.

// The fourth argument of libflockfork's madvise(2) calls, which the kernel ignores. A clone's
// seccomp filter accepts kAdviceGuardInstall only with it.
inline constexpr unsigned kReportedAdviceTag = 0xf10c'f04c;

}  // namespace flockfork
