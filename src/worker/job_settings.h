#pragma once

#include "job_output/stored_bytes.h"
#include "storage/location.h"

namespace flockfork {

// Reads a field of JobSettings, which can be in a job file of the controller's host.
inline absl::StatusOr<std::string> LoadSetting(const proto::StoredBytes& setting,
                                               const StorageAccess& access) {
  const auto load_bytes = [&setting](const StorageAccess& attempt) {
    return LoadBytes(setting, *attempt.job_files,
                     {.stop_token = attempt.stop_token, .losses = attempt.losses});
  };
  return RetryWhileUnreachable(load_bytes, access);
}

}  // namespace flockfork
