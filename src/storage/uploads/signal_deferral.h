#pragma once

#include <csignal>
#include <thread>

namespace flockfork {

// Delays SIGINT, SIGTERM and SIGHUP in a process of one thread until its destruction, but by at
// most 3 s. Has no effect if the calling thread blocks SIGTERM.
class SignalDeferral {
 public:
  SignalDeferral();
  SignalDeferral(const SignalDeferral&) = delete;
  ~SignalDeferral();

 private:
  void DeliverOverdueSignal(const std::stop_token& stop_token) const;

  sigset_t previous_mask_{};
  std::jthread thread_;
};

}  // namespace flockfork
