// Measures the processor time per GB that a submitting host spends on tasks of 5 MB each way: with
// 64 workers over gRPC streams or plain TLS connections, and between a process and its daemon. The
// workers are another process. See journal/task-transport.md.
//
// Usage: task_transport grpc|tls|socket|memfd DIRECTORY, which holds ca.crt, host.crt and host.key.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <ctime>

#include "base/file_io.h"
#include "base/socket_io.h"
#include "base/status.h"
#include "proto/control.grpc.pb.h"
#include "rpc/control_port.h"

namespace flockfork {
namespace {

constexpr int kWorkerCount = 64;
constexpr int kTasksPerWorker = 8;
constexpr size_t kChunkBytes = 256 << 10;
constexpr int kChunksPerTask = 19;
constexpr size_t kTaskBytes = kChunksPerTask * kChunkBytes;
constexpr int kTransferCount = 2 * kWorkerCount * kTasksPerWorker;
constexpr Duration kTaskTime = 500ms;
constexpr char kMethodName[] = "/Tasks/Exchange";

using Chunk = proto::DeliverMessageRequest;
using GrpcStream = grpc::ServerReaderWriter<Chunk, Chunk>;

template <typename Stream>
void TransferTask(Stream& stream, std::vector<Chunk>& chunks, bool is_sender) {
  for (Chunk& chunk : chunks) FF_CHECK(is_sender ? stream.Write(chunk) : stream.Read(&chunk));
}

void TransferTask(TlsConnection& connection, std::vector<Chunk>& chunks, bool is_sender) {
  fcntl(connection.GetFd(), F_SETFL, 0);
  for (Chunk& chunk : chunks) {
    std::span bytes = std::as_writable_bytes(std::span(*chunk.mutable_data()));
    while (!bytes.empty()) {
      bytes = bytes.subspan(
          (is_sender ? connection.WriteSome(bytes) : connection.ReadSome(bytes)).value());
    }
  }
  FF_CHECK(connection.FlushWrites().ok());
}

template <typename Stream>
void ExchangeTasks(Stream& stream, bool is_queue) {
  std::vector<Chunk> chunks(kChunksPerTask);
  for (Chunk& chunk : chunks) chunk.mutable_data()->resize(kChunkBytes);
  for (int index = 0; index < kTasksPerWorker; ++index) {
    TransferTask(stream, chunks, is_queue);
    if (!is_queue) std::this_thread::sleep_for(kTaskTime);
    TransferTask(stream, chunks, !is_queue);
  }
}

class StreamService : public grpc::Service {
 public:
  StreamService() {
    const auto serve_stream = [](StreamService*, grpc::ServerContext*, GrpcStream* stream) {
      ExchangeTasks(*stream, /*is_queue=*/true);
      return grpc::Status::OK;
    };
    AddMethod(new grpc::internal::RpcServiceMethod(
        kMethodName, grpc::internal::RpcMethod::BIDI_STREAMING,
        new grpc::internal::BidiStreamingHandler<StreamService, Chunk, Chunk>(serve_stream, this)));
  }
};

void RunWorker(ChannelPool& channels, proto::HostReference host, int index, bool uses_grpc) {
  std::this_thread::sleep_for(kTaskTime + index * kTaskTime / kWorkerCount);
  if (!uses_grpc) {
    TlsConnection connection = channels.GetTlsContext().Connect(host, TimePoint::max()).value();
    return ExchangeTasks(connection, /*is_queue=*/false);
  }
  host.set_incarnation(index);  // Yields a connection of its own.
  const auto channel = channels.GetChannel(host);
  grpc::ClientContext context;
  const std::unique_ptr<grpc::ClientReaderWriter<Chunk, Chunk>> stream(
      grpc::internal::ClientReaderWriterFactory<Chunk, Chunk>::Create(
          channel.get(), {kMethodName, grpc::internal::RpcMethod::BIDI_STREAMING}, &context));
  ExchangeTasks(*stream, /*is_queue=*/false);
  FF_CHECK(stream->Finish().ok());
}

void PrintCostAndExit(const std::string& name) {
  const double seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  absl::PrintF("%s: %.2f s/GB\n", name, seconds / (1e-9 * kTransferCount * kTaskBytes));
  std::fflush(stdout);
  _exit(EXIT_SUCCESS);
}

void MeasureNetwork(const std::string& name, const TlsFiles& files) {
  proto::HostReference host;
  host.set_address("127.0.0.1");
  host.set_control_port(27600);
  const bool is_queue = fork() != 0;
  const auto channels = ChannelPool::Create(files).value();
  if (!is_queue) {
    std::vector<std::jthread> workers(kWorkerCount);
    for (int index = 0; index < kWorkerCount; ++index) {
      workers[index] = std::jthread(RunWorker, std::ref(*channels), host, index, name == "grpc");
    }
    workers.clear();
    _exit(EXIT_SUCCESS);
  }
  const auto serve_connection = [&](UniqueFd socket) {
    auto connection = channels->GetTlsContext().Accept(std::move(socket), TimePoint::max());
    ExchangeTasks(connection.value(), /*is_queue=*/true);
  };
  StreamService service;
  const auto port = ControlPort::Open(*channels, host.address(), host.control_port(), {&service},
                                      [&](UniqueFd socket) {
                                        std::thread(serve_connection, std::move(socket)).detach();
                                      })
                        .value();
  wait(nullptr);
  PrintCostAndExit(name);
}

// Counts both ends, since they share a host. The receiver of a memfd maps it and copies nothing.
void MeasureLocalTransfer(const std::string& name) {
  std::vector<std::byte> source(kTaskBytes);
  std::vector<std::byte> destination(kTaskBytes);
  int sockets[2];
  FF_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  for (int index = 0; index < kTransferCount; ++index) {
    if (name == "socket") {
      const std::jthread sender(SendAll, sockets[0], source.data(), kTaskBytes, -1);
      FF_CHECK(ReceiveAll(sockets[1], destination.data(), kTaskBytes) == 0);
    } else {
      const UniqueFd file(memfd_create("task", 0));
      FF_CHECK(WriteFully(file.Get(), source).ok());
      munmap(mmap(nullptr, kTaskBytes, PROT_READ, MAP_SHARED | MAP_POPULATE, file.Get(), 0),
             kTaskBytes);
    }
  }
  PrintCostAndExit(name);
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  FF_CHECK(argument_count == 3);
  const std::string name = arguments[1];
  const std::string directory = arguments[2];
  if (name == "socket" || name == "memfd") flockfork::MeasureLocalTransfer(name);
  flockfork::MeasureNetwork(
      name, {directory + "/ca.crt", directory + "/host.crt", directory + "/host.key"});
}
