#include "tasks/task_stream.h"

#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "base/test_support.h"
#include "proto/control.grpc.pb.h"
#include "rpc/control_port.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

// Returns the result of TaskStream::Accept for a worker with `worker_files` that sends `hello`.
absl::Status AcceptWorker(const TlsFiles& queue_files, const TlsFiles& worker_files,
                          const WorkerHello& hello) {
  proto::HostReference host;
  host.set_address(PickLoopbackAddress());
  host.set_control_port(7420);
  const auto channels = GetValue(ChannelPool::Create(queue_files));
  proto::Control::Service service;
  std::promise<UniqueFd> socket;
  const auto port = GetValue(
      ControlPort::Open(*channels, host.address(), host.control_port(), {&service},
                        [&](UniqueFd accepted) { socket.set_value(std::move(accepted)); }));

  const std::jthread worker([&] {
    const auto stream =
        TaskStream::Connect(GetValue(TlsContext::Create(worker_files)), host, hello);
    if (stream.ok()) (*stream)->SendOnlyFrame({FrameType::kKeepalive});
  });
  WorkerHello received_hello;
  return TaskStream::Accept(channels->GetTlsContext(), socket.get_future().get(), received_hello)
      .status();
}

TEST(TaskStreamTest, RequiresThePoolsCertificateAndVersionAtBothEnds) {
  std::signal(SIGPIPE, SIG_IGN);
  const TemporaryDirectory pool_directory;
  const TemporaryDirectory other_directory;
  const TlsFiles pool = IssueTestCertificate(pool_directory.GetPath());
  const TlsFiles other = IssueTestCertificate(other_directory.GetPath());
  EXPECT_EQ(AcceptWorker(pool, pool, {}), absl::OkStatus());
  EXPECT_TRUE(absl::IsFailedPrecondition(AcceptWorker(pool, pool, {.version = 0})));
  EXPECT_TRUE(absl::IsUnavailable(
      AcceptWorker(pool, {pool.ca_path, other.certificate_path, other.key_path}, {})));
  EXPECT_TRUE(absl::IsUnavailable(
      AcceptWorker(pool, {other.ca_path, pool.certificate_path, pool.key_path}, {})));
}

}  // namespace
}  // namespace flockfork
