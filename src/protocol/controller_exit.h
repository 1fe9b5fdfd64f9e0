#pragma once

#include "base/time.h"

namespace flockfork {

// How long a job's controller whose epoch has ended can wait for the ID of an upload that it is
// creating. Nobody else could abort that upload without the permission to list it.
inline constexpr Duration kControllerExitTimeout = 10s;

}  // namespace flockfork
