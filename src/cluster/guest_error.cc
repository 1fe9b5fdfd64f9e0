#include "cluster/guest_error.h"

#include <absl/strings/cord.h>
#include <absl/strings/numbers.h>

#include <cerrno>

namespace flockfork {
namespace {

constexpr absl::string_view kPayloadName = "flockfork/errno";

}  // namespace

absl::Status MakeGuestError(int error_number, absl::string_view message) {
  absl::Status status(absl::ErrnoToStatusCode(error_number), message);
  status.SetPayload(kPayloadName, absl::Cord(std::to_string(error_number)));
  return status;
}

int GetGuestErrorNumber(const absl::Status& status) {
  int error_number = 0;
  if (const auto payload = status.GetPayload(kPayloadName);
      payload && absl::SimpleAtoi(std::string(*payload), &error_number)) {
    return error_number;
  }
  switch (status.code()) {
    case absl::StatusCode::kUnimplemented:
      return ENOTSUP;
    case absl::StatusCode::kResourceExhausted:
      return EAGAIN;
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kUnavailable:  // Every remote call is retried until its deadline.
      return ETIMEDOUT;
    case absl::StatusCode::kInvalidArgument:
      return EINVAL;
    case absl::StatusCode::kNotFound:
      return ENOENT;
    case absl::StatusCode::kPermissionDenied:
      return EPERM;
    case absl::StatusCode::kCancelled:
      return ECANCELED;
    default:
      return EIO;
  }
}

}  // namespace flockfork
