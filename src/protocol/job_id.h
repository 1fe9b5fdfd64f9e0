// A job's ID is "j", the submission time in 13 hexadecimal digits, 6 random ones, "-" and its
// owner's user ID. So IDs sort by time, and a submitter can choose one without a call.
#pragma once

#include <absl/strings/numbers.h>
#include <sys/types.h>

#include <optional>
#include <string>

#include "base/random.h"

namespace flockfork {

inline constexpr size_t kJobIdOwnerOffset = 21;

inline std::string GenerateJobId(int64_t submitted_unix_us, uid_t owner_uid) {
  return absl::StrFormat("j%013x%06x-%d", submitted_unix_us, GenerateRandom<uint32_t>() >> 8,
                         owner_uid);
}

// Tells a job's ID, or a prefix of one, from a fork's.
inline bool HasJobIdPrefix(const std::string& id) { return id.starts_with('j'); }

// Returns nothing if `job_id` is malformed. Otherwise it is safe in a key and as a file name.
inline std::optional<uid_t> ParseJobOwner(const std::string& job_id) {
  uid_t owner_uid = 0;
  if (!HasJobIdPrefix(job_id) ||
      job_id.find_first_not_of("0123456789abcdef", 1) != kJobIdOwnerOffset - 1 ||
      !absl::SimpleAtoi(job_id.substr(kJobIdOwnerOffset), &owner_uid) ||
      job_id.substr(kJobIdOwnerOffset - 1) != absl::StrCat("-", owner_uid)) {
    return std::nullopt;
  }
  return owner_uid;
}

// For an ID that has been validated.
inline uid_t GetJobOwner(const std::string& job_id) {
  return ParseJobOwner(job_id).value_or(static_cast<uid_t>(-1));
}

}  // namespace flockfork
