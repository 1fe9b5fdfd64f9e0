#pragma once

namespace flockfork {

inline constexpr int kAdviceGuardInstall = 102;  // MADV_GUARD_INSTALL, from Linux 6.13 on.

}  // namespace flockfork
