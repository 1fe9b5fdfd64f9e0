// What the benchmark's guest programs share. They exit on any failure, since it voids the run.
#pragma once

#include <flockfork.h>

#include <chrono>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork::bench {

using Json = nlohmann::json;

[[noreturn]] inline void ExitWithError(std::string_view message) {
  std::cerr << "benchmark guest: " << message << '\n';
  std::_Exit(EXIT_FAILURE);
}

// Returns `result`, the value of a libflockfork call.
template <typename Result>
Result CheckCall(Result result) {
  if (result < 0) ExitWithError(ff_get_last_error());
  return result;
}

template <typename Value>
Value CheckValue(absl::StatusOr<Value> value) {
  if (!value.ok()) ExitWithError(value.status().ToString());
  return *std::move(value);
}

// CLOCK_REALTIME: a clone's monotonic clock does not count the time that the fork took.
// With std::chrono, a clone would fetch two pages of libstdc++ before it reads the clock.
inline double GetUnixSeconds() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec);
}

template <typename Function>
double MeasureSeconds(Function function) {
  const double start_time = GetUnixSeconds();
  function();
  return GetUnixSeconds() - start_time;
}

[[noreturn]] inline void CommitReportAndExit(ff_cluster* cluster, const Json& report) {
  const std::string text = report.dump();
  CheckCall(ff_commit_result(cluster, text.data(), text.size()));
  std::_Exit(EXIT_SUCCESS);
}

// Waits for every clone, and returns their reports with "clone_id", "host" and "attempt" added.
inline Json GatherReports(ff_cluster* cluster) {
  CheckCall(ff_join_clones(cluster, /*timeout_ms=*/-1));
  Json reports = Json::array();
  std::string text(size_t{4} << 20, '\0');
  for (int clone_id = 1; clone_id <= ff_get_clone_ids(cluster, nullptr, 0); ++clone_id) {
    ff_member member;
    CheckCall(ff_get_member(cluster, clone_id, &member));
    if (member.state != FF_MEMBER_SUCCEEDED) {
      ExitWithError(absl::StrCat("clone ", clone_id, " failed: ", member.failure_reason));
    }
    const ssize_t size = CheckCall(ff_read_result(cluster, clone_id, 0, text.data(), text.size()));
    reports.push_back(Json::parse(text.begin(), text.begin() + size));
    reports.back().update(
        {{"clone_id", clone_id}, {"host", member.host_name}, {"attempt", member.attempt}});
  }
  return reports;
}

}  // namespace flockfork::bench
