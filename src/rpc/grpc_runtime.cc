#include "rpc/grpc_runtime.h"

#include <grpc/support/cpu.h>
#include <grpc/support/log.h>
#include <malloc.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include "base/deadlock_detection.h"
#include "base/status.h"

namespace {

constexpr unsigned kReportedCoreCount = 2;
constexpr int kMaxMallocArenas = 4;
constexpr int kTcpRtoMinOption = 45;  // TCP_RTO_MIN_US of Linux 6.15.
// Above the 40 ms for which a peer may delay an acknowledgement.
constexpr int kMinRetransmissionTimeoutUs = 50'000;

}  // namespace

// gRPC 1.51 keeps one idle timer thread for each core, up to 32, and has no setting for that. These
// definitions take precedence over those in its shared library. They do not limit the threads that
// serve calls. See journal/control-connections.md.
unsigned gpr_cpu_num_cores() { return kReportedCoreCount; }
unsigned gpr_cpu_current_cpu() {
  return static_cast<unsigned>(sched_getcpu()) % kReportedCoreCount;
}

// gRPC calls this for each TCP socket, and has no public way to set further options. With the
// kernel's default, one lost segment delays the start of a fork by 200 ms.
absl::Status grpc_set_socket_low_latency(int fd, int low_latency) {  // NOLINT(*-identifier-naming)
  setsockopt(fd, IPPROTO_TCP, kTcpRtoMinOption, &kMinRetransmissionTimeoutUs, sizeof(int));
  if (setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &low_latency, sizeof low_latency) != 0) {
    return flockfork::MakeErrnoError("setsockopt(fd=%d, TCP_NODELAY) failed", fd);
  }
  return absl::OkStatus();
}

namespace flockfork {

void ConfigureGrpcRuntime() {
  // A burst of server threads creates up to eight arenas for each core, and malloc_trim does not
  // release their tops.
  mallopt(M_ARENA_MAX, kMaxMallocArenas);
  DisableDeadlockDetection();
  gpr_set_log_function([](gpr_log_func_args* entry) {
    spdlog::log(
        entry->severity == GPR_LOG_SEVERITY_ERROR ? spdlog::level::warn : spdlog::level::info,
        "grpc: {}", entry->message);
  });
}

absl::Status SetLowLatencyOptions(int fd) { return grpc_set_socket_low_latency(fd, 1); }

}  // namespace flockfork
