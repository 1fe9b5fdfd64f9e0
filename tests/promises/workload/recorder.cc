#include "recorder.h"

#include <fcntl.h>
#include <flockfork.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sysexits.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdio>

namespace flockfork::promises {
namespace {

std::string history_path;

}  // namespace

double GetTime() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string GetMachineId() {
  utsname names{};
  struct stat network_namespace {};
  RequireSuccess(uname(&names) == 0, "uname");
  RequireSuccess(stat("/proc/thread-self/ns/net", &network_namespace) == 0, "stat of ns/net");
  return std::string(names.nodename) + "/" + std::to_string(network_namespace.st_ino);
}

uint64_t GetRandomValue() {
  uint64_t value = 0;
  RequireSuccess(getrandom(&value, sizeof(value), 0) == sizeof(value), "getrandom");
  return value;
}

void SetHistoryPath(const std::string& path) { history_path = path; }

void RequireSuccess(bool is_successful, std::string_view operation) {
  if (is_successful) return;
  const int error_number = errno;
  Recorder(Json::object())
      .RecordEvent("workload_error", {{"operation", operation}, {"errno", error_number}});
  _exit(EX_SOFTWARE);
}

Recorder Recorder::ExtendContext(const Json& fields) const {
  Json context = context_;
  context.update(fields);
  return Recorder(std::move(context));
}

void Recorder::RecordEvent(std::string_view kind, const Json& fields) const {
  Json event = context_;
  event.update(fields);
  event["kind"] = kind;
  event["time"] = GetTime();
  // The leading newline separates this event from one that a SIGKILL truncated.
  std::string line = "\n";
  line += event.dump(-1, ' ', true, Json::error_handler_t::replace);
  const int fd = open(history_path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
  if (fd < 0 || write(fd, line.data(), line.size()) != std::ssize(line)) {
    std::perror(history_path.c_str());
    _exit(EX_IOERR);
  }
  close(fd);
}

void Recorder::RecordReturn(std::string_view kind, double call_time, int64_t result,
                            Json fields) const {
  fields["call_time"] = call_time;
  fields["result"] = result;
  if (result < 0) fields["error"] = ff_get_last_error();
  RecordEvent(kind, fields);
}

void Recorder::RecordContract(std::string_view name, int64_t expected, int64_t actual) const {
  RecordReturn("contract", GetTime(), actual, {{"name", name}, {"expected", expected}});
}

}  // namespace flockfork::promises
