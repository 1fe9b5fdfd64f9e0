// A stored image contains libflockfork and the shim of the release that has stored it. So what they
// exchange with the daemon and the worker in a clone or a task is a stored format. See
// docs/stored-formats.md, and image_interface_test.cc, which fails if that format changes.
#pragma once

#include <cstdint>

namespace flockfork {

inline constexpr uint32_t kImageInterfaceVersion = 1;

}  // namespace flockfork
