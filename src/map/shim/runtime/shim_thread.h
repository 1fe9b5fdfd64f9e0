#pragma once

namespace flockfork {

// True while the thread runs the shim's own code, whose calls into libc are not intercepted.
inline thread_local bool is_inside_shim = false;

}  // namespace flockfork
