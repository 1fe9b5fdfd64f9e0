// Appends events to the history. It bypasses Flockfork, so that no record depends on the system
// under test, and keeps no descriptor open, so that the process stays forkable.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <utility>

namespace flockfork::promises {

using Json = nlohmann::json;

// Seconds of CLOCK_REALTIME, which all hosts share.
double GetTime();

// Identifies the host that runs the caller without asking Flockfork: host name, network namespace.
std::string GetMachineId();

// From the kernel, so it differs between the clones of a fork.
uint64_t GetRandomValue();

// Selects the file of all recorders in this process and its clones.
void SetHistoryPath(const std::string& path);

// Unless `is_successful`, records that `operation` failed with errno, and exits.
void RequireSuccess(bool is_successful, std::string_view operation);

class Recorder {
 public:
  // The fields of the object `context` become part of every event.
  explicit Recorder(Json context) : context_(std::move(context)) {}

  Recorder ExtendContext(const Json& fields) const;
  void RecordEvent(std::string_view kind, const Json& fields = Json::object()) const;

  // Records the return of an API call that began at `call_time`, with its error text on failure.
  void RecordReturn(std::string_view kind, double call_time, int64_t result,
                    Json fields = Json::object()) const;

  // Records a call whose result flockfork.h determines completely.
  void RecordContract(std::string_view name, int64_t expected, int64_t actual) const;

 private:
  Json context_;
};

}  // namespace flockfork::promises
