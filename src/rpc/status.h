// Conversions between gRPC's statuses and deadlines and the project's.
#pragma once

#include <absl/status/status.h>
#include <grpcpp/client_context.h>
#include <grpcpp/support/status.h>

#include "base/time.h"

namespace flockfork {

// gRPC and Abseil number their status codes alike.
inline absl::Status FromGrpcStatus(const grpc::Status& status) {
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}

inline grpc::Status ToGrpcStatus(const absl::Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), std::string(status.message())};
}

// The result is on the monotonic clock. TimePoint::max() means no deadline.
inline gpr_timespec ToGrpcDeadline(TimePoint deadline) {
  if (deadline == TimePoint::max()) return gpr_inf_future(GPR_CLOCK_MONOTONIC);
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_micros(ToMicroseconds(deadline - Clock::now()), GPR_TIMESPAN));
}

inline TimePoint FromGrpcDeadline(gpr_timespec deadline) {
  const gpr_timespec remaining = gpr_time_sub(deadline, gpr_now(deadline.clock_type));
  return Clock::now() + std::chrono::milliseconds(gpr_time_to_millis(remaining));
}

inline void SetDeadline(grpc::ClientContext& context, TimePoint deadline) {
  context.set_deadline(ToGrpcDeadline(deadline));
}

}  // namespace flockfork
