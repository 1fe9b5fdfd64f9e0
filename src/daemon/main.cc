#include <pthread.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <new>
#include <thread>

#include "base/next_definition.h"
#include "base/thread_start.h"
#include "base/time.h"
#include "daemon/daemon.h"

// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier,cert-dcl*,*-parameter-name)
extern "C" [[gnu::weak]] decltype(pthread_create) __interceptor_pthread_create;  // A sanitizer's.

// Takes precedence over glibc's definition, so that every thread start of the daemon waits at a
// limit. std::thread would throw, and gRPC would abort or continue without the thread.
extern "C" [[gnu::visibility("default")]] int pthread_create(pthread_t* thread,
                                                             const pthread_attr_t* attributes,
                                                             void* (*run)(void*),
                                                             void* argument) noexcept {
  const auto create = __interceptor_pthread_create != nullptr
                          ? __interceptor_pthread_create
                          : flockfork::GetNextDefinition<pthread_create>("pthread_create");
  return flockfork::RetryThreadCreation([&] { return create(thread, attributes, run, argument); });
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier,cert-dcl*,*-parameter-name)

namespace flockfork {
namespace {

// Lets operator new try again while other calls free their buffers. It must not allocate.
void WaitForMemory() {
  constexpr Duration kAllocationTimeout = 10s;
  thread_local TimePoint deadline;
  thread_local TimePoint last_failure_time;
  const TimePoint now = Clock::now();
  if (now - std::exchange(last_failure_time, now) > 1s) deadline = now + kAllocationTimeout;
  if (now > deadline) throw std::bad_alloc();
  std::this_thread::sleep_for(10ms);
}

}  // namespace
}  // namespace flockfork

int main(int argc, char** argv) {
  CLI::App app("The Flockfork daemon of one host", "flockforkd");
  std::string config_path = flockfork::kDefaultConfigPath;
  app.add_option("--config", config_path, "The TOML configuration file")->capture_default_str();
  app.set_version_flag("--version", FLOCKFORK_VERSION);
  CLI11_PARSE(app, argc, argv);

  std::set_new_handler(flockfork::WaitForMemory);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("flockforkd"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);

  const auto config = flockfork::LoadDaemonConfig(config_path);
  if (config.ok()) spdlog::set_level(spdlog::level::from_str(config->log_level));
  const absl::Status status = config.ok() ? flockfork::RunDaemon(*config) : config.status();
  spdlog::critical("{}", std::string(status.message()));
  return EXIT_FAILURE;
}
