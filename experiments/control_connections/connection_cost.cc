// Measures what 64 concurrent first calls cost a coordinator, and then 64 calls on the open
// connections. The server is another process. See journal/control-connections.md.
//
// Usage: connection_cost DIRECTORY, where DIRECTORY holds ca.crt, host.crt and host.key.
#include <malloc.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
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
  const auto channels = ChannelPool::Create(files).value();
  std::deque<proto::ReplicaServiceV1::Service> services(kHostCount);
  std::vector<std::unique_ptr<grpc::Server>> servers;
  for (int index = 0; index < kHostCount; ++index) {
    servers.push_back(
        channels->StartServer("127.0.0.1", kFirstPort + index, {&services[index]}).value());
  }
  while (true) pause();
}

void MeasureCalls(const char* label, ChannelPool& channels, uint64_t incarnation) {
  struct Call {
    grpc::ClientContext context;
    proto::DeleteFilesResponse response;
    grpc::Status status;
  };
  const TimePoint start_time = Clock::now();
  const std::clock_t start_clock = std::clock();
  grpc::CompletionQueue queue;
  std::deque<Call> calls(kHostCount);
  proto::HostReference host;
  host.set_address("127.0.0.1");
  host.set_incarnation(incarnation);
  host.set_control_port(kFirstPort);
  for (Call& call : calls) {
    proto::ReplicaServiceV1::Stub(channels.GetChannel(host))
        .AsyncDeleteFiles(&call.context, {}, &queue)
        ->Finish(&call.response, &call.status, &call);
    host.set_control_port(host.control_port() + 1);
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
  const auto channels = flockfork::ChannelPool::Create(files).value();
  for (uint64_t incarnation = 1; incarnation <= 3; ++incarnation) {
    flockfork::MeasureCalls("new connections", *channels, incarnation);
    flockfork::MeasureCalls("open connections", *channels, incarnation);
  }
}
