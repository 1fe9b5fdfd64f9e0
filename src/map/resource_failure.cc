#include "map/resource_failure.h"

#include <absl/synchronization/notification.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <new>
#include <system_error>

namespace flockfork {
namespace {

[[noreturn]] void PrintMessageAndExit(const char* message) {
  std::fputs(message, stderr);
  _exit(EXIT_FAILURE);
}

bool HasThreadCreationFailed() {
  try {
    if (const std::exception_ptr error = std::current_exception()) std::rethrow_exception(error);
  } catch (const std::system_error& error) {
    return error.code() == std::errc::resource_unavailable_try_again;
  } catch (...) {
    return false;
  }
  // The exception has unwound the stack up to a joinable thread.
  return std::uncaught_exceptions() > 0 && (errno == ENOMEM || errno == EAGAIN);
}

}  // namespace

void InstallResourceFailureHandlers() {
  // Abseil maps the memory for all waiting threads at the first wait, and aborts if that fails.
  absl::Notification().WaitForNotificationWithTimeout(absl::Microseconds(1));
  std::set_new_handler(
      [] { PrintMessageAndExit("flockfork: cannot allocate memory; raise ulimit -v or -d\n"); });
  static const std::terminate_handler default_handler = std::set_terminate([] {
    if (HasThreadCreationFailed())
      PrintMessageAndExit("flockfork: cannot create a thread; raise ulimit -v, -d or -u\n");
    default_handler();
  });
}

}  // namespace flockfork
