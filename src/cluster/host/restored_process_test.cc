#include "cluster/host/restored_process.h"

#include "cluster/host/testing/host_fixture.h"

namespace flockfork {
namespace {

// A running process of echo_guest.cc.
class EchoProcess {
 public:
  explicit EchoProcess(const std::shared_ptr<const ForkImage>& image) {
    EXPECT_OK(process_->RestoreImage(
        image, {.stdin_fd = input_.read_end.Get(),
                .stdout_fd = output_.write_end.Get(),
                .stderr_fd = STDERR_FILENO,
                .deadline = GetTestDeadline(),
                .on_paging_failure = [](const absl::Status& status) { ADD_FAILURE() << status; }}));
    output_.write_end.Reset();
    EXPECT_OK(process_->ReleaseThreads(std::array<std::byte, 1>()));
  }

  // Fills the process's memory with `byte`, and returns its previous byte.
  char ExchangeByte(char byte) {
    EXPECT_EQ(write(input_.write_end.Get(), &byte, 1), 1);
    EXPECT_EQ(read(output_.read_end.Get(), &byte, 1), 1);
    return byte;
  }

  int CloseInputAndWait() {
    input_.write_end.Reset();
    return process_->WaitForExit();
  }

 private:
  Pipe input_ = GetValue(CreatePipe());
  Pipe output_ = GetValue(CreatePipe());
  const std::unique_ptr<RestoredProcess> process_ = GetValue(RestoredProcess::CreateNamespaces());
};

TEST(RestoredProcessTest, ProcessesOfOneGenerationHaveSeparateMemoryStreamsAndLifetimes) {
  TestHost host;
  const std::shared_ptr<Snapshot> snapshot = CaptureEchoGuest();
  host.GetTransport().SetSource(snapshot);
  const auto image = GetValue(OpenForkImage(host.GetPager(), /*files=*/nullptr,
                                            MakeGenerationSpec(snapshot->GetDescriptor()), {},
                                            /*snapshot=*/nullptr));

  EchoProcess first(image);
  EXPECT_EQ(first.ExchangeByte('a'), 'p');
  {
    // Each thread's process is killed at the end of a round, while the others run.
    std::vector<std::jthread> threads;
    for (const char byte : {'b', 'c', 'd'}) {
      threads.emplace_back([&image, byte] {
        for (int round = 0; round < 3; ++round) {
          EchoProcess process(image);
          EXPECT_EQ(process.ExchangeByte(byte), 'p');
          EXPECT_EQ(process.ExchangeByte(byte), byte);
        }
      });
    }
  }
  EXPECT_EQ(first.ExchangeByte('a'), 'a');
  EXPECT_EQ(first.CloseInputAndWait(), 0);

  EchoProcess last(image);
  EXPECT_EQ(last.ExchangeByte('e'), 'p');
  EXPECT_EQ(last.CloseInputAndWait(), 0);
}

}  // namespace
}  // namespace flockfork
