#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace flockfork {

// True while the thread runs the shim's own code, whose calls into libc are not intercepted.
inline thread_local bool is_inside_shim = false;

// Runs `function` on a detached thread that receives none of the program's signals.
template <typename Function>
void StartShimThread(Function function) {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::thread([function = std::move(function)]() mutable {
    is_inside_shim = true;
    function();
  }).detach();
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

}  // namespace flockfork
