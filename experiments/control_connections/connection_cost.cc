// Measures what 64 concurrent first calls cost a coordinator, and then 64 calls on the open
// connections. The server is another process. See journal/control-connections.md.
//
// Usage: connection_cost DIRECTORY, where DIRECTORY holds ca.crt, host.crt and host.key.
#include <malloc.h>
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <ctime>
#include <deque>

#include "base/status.h"
#include "proto/results.grpc.pb.h"
#include "rpc/channel_pool.h"

namespace flockfork {
namespace {

constexpr int kHostCount = 64;
constexpr uint16_t kFirstPort = 27500;

// Starts one server for each host. Every call ends with UNIMPLEMENTED.
[[noreturn]] void RunServers(const TlsFiles& files) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  cpu_set_t all_cpus;  // taskset is meant for the client.
  std::memset(&all_cpus, 0xff, sizeof all_cpus);
  sched_setaffinity(0, sizeof all_cpus, &all_cpus);
  const auto channels = ChannelPool::Create(files).value();
  std::deque<proto::ReplicaServiceV1::Service> services(kHostCount);
  std::vector<std::unique_ptr<grpc::Server>> servers;
  for (int index = 0; index < kHostCount; ++index) {
    servers.push_back(
        channels->StartServer("127.0.0.1", kFirstPort + index, {&services[index]}).value());
  }
  while (true) pause();
}

void MeasureCalls(const char* label, ChannelPool& channels, bool is_parallel) {
  struct Call {
    grpc::ClientContext context;
    proto::EmptyReplicaResponse response;
    grpc::Status status;
  };
  const TimePoint start_time = Clock::now();
  const std::clock_t start_clock = std::clock();
  grpc::CompletionQueue queue;
  std::deque<Call> calls(kHostCount);
  std::vector<proto::HostReference> hosts(kHostCount);
  for (int index = 0; index < kHostCount; ++index) {
    hosts[index].set_address("127.0.0.1");
    hosts[index].set_control_port(kFirstPort + index);
  }
  if (is_parallel) channels.StartConnecting(hosts);
  for (int index = 0; index < kHostCount; ++index) {
    Call& call = calls[index];
    proto::ReplicaServiceV1::Stub(channels.GetChannel(hosts[index]))
        .AsyncDeleteFiles(&call.context, {}, &queue)
        ->Finish(&call.response, &call.status, &call);
  }
  for (int count = 0; count < kHostCount; ++count) {
    void* tag = nullptr;
    bool succeeded = false;
    queue.Next(&tag, &succeeded);
    FF_CHECK(static_cast<Call*>(tag)->status.error_code() == grpc::UNIMPLEMENTED);
  }
  absl::PrintF("%s: wall_ms=%d cpu_ms=%d heap_kib=%d\n", label,
               ToMicroseconds(Clock::now() - start_time) / 1000,
               (std::clock() - start_clock) * 1000 / CLOCKS_PER_SEC, mallinfo2().uordblks >> 10);
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  FF_CHECK(argument_count == 2);
  const std::string directory = arguments[1];
  const flockfork::TlsFiles files{directory + "/ca.crt", directory + "/host.crt",
                                  directory + "/host.key"};
  if (fork() == 0) flockfork::RunServers(files);
  sleep(2);
  for (int run = 0; run < 6; ++run) {
    const bool is_parallel = run % 2 == 1;
    const auto channels = flockfork::ChannelPool::Create(files).value();
    flockfork::MeasureCalls(is_parallel ? "new, parallel" : "new, serial", *channels, is_parallel);
    flockfork::MeasureCalls("open", *channels, is_parallel);
  }
}
