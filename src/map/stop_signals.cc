#include "map/stop_signals.h"

#include <csignal>
#include <initializer_list>

#include "base/status.h"

namespace flockfork {
namespace {

sigset_t MakeSignalSet(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void BlockStopSignals() {
  const sigset_t signals = MakeSignalSet({SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGXFSZ});
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

int WaitForStopSignal() {
  // A blocked signal is delivered even if it is ignored, as SIGHUP is under nohup.
  sigset_t signals = MakeSignalSet({SIGINT, SIGTERM});
  struct sigaction action {};
  sigaction(SIGHUP, nullptr, &action);
  if (action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  int signal_number = 0;
  FF_CHECK(sigwait(&signals, &signal_number) == 0);
  return signal_number;
}

}  // namespace flockfork
