// gRPC 1.51 starts one idle event-engine thread per CPU, and has no option to change that: 32
// threads on a 32-core host, and more than kernel.pid_max for a 1,000-host local pool. It takes the
// count from these functions of its public support API, so flockforkd interposes them. Pages do not
// travel over gRPC, and the server's handler threads are not limited by this count.
#include <grpc/support/cpu.h>
#include <sched.h>

namespace {

constexpr unsigned kReportedCpuCount = 2;

}  // namespace

unsigned gpr_cpu_num_cores() { return kReportedCpuCount; }

// gRPC indexes arrays of gpr_cpu_num_cores() elements with the result.
unsigned gpr_cpu_current_cpu() { return static_cast<unsigned>(sched_getcpu()) % kReportedCpuCount; }
