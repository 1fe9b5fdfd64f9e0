// A stored image contains libflockfork and the shim of the release that has stored it. So what they
// exchange with the daemon and the worker in a clone or a task is a stored format. See
// docs/internals/stored-formats.md, and image_interface_test.cc, which detects such a change.
#pragma once

#include <cstdint>

namespace flockfork {

inline constexpr uint32_t kImageInterfaceVersion = 2;

}  // namespace flockfork
