// Times further processes of one generation on a host that has its image, and prints their memory.
//
// Usage, as root: start_benchmark IMAGE_MIB PROCESS_COUNT
#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/wait.h>

#include <list>

#include "base/parallel.h"
#include "base/pipe.h"
#include "checkpoint/snapshot.h"
#include "cluster/host/restored_process.h"
#include "paging/testing/test_host.h"
#include "process/process_socket.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

std::shared_ptr<Snapshot> CaptureGuest(const char* image_mib) {
  SocketPair sockets = CreateProcessSocketPair().value();
  const Pipe input = CreatePipe().value();
  const pid_t pid = fork();
  if (pid == 0) {
    for (int number = 0; const int fd : {input.read_end.Get(), open("/dev/null", O_WRONLY),
                                         open("/dev/null", O_WRONLY), sockets.remote.Get()}) {
      dup2(fd, number++);
    }
    closefrom(4);
    execl(START_GUEST_PATH, START_GUEST_PATH, image_mib, nullptr);
    _exit(EXIT_FAILURE);
  }
  sockets.remote.Reset();
  return Snapshot::Capture({.connection_fd = sockets.local.Get(),
                            .guest = {.pid = pid},
                            .deadline = Clock::now() + 10min})
      .value();
}

class GuestCopy {
 public:
  explicit GuestCopy(const std::shared_ptr<const ForkImage>& image) {
    const RestoredProcess::Options options{
        .stdin_fd = input_.read_end.Get(),
        .stdout_fd = output_.write_end.Get(),
        .stderr_fd = STDERR_FILENO,
        .deadline = Clock::now() + 1min,
        .on_paging_failure = [](const absl::Status& status) { FF_CHECK(status.ok()); }};
    FF_CHECK(process_->RestoreImage(image, options).ok());
    FF_CHECK(process_->ReleaseThreads(std::array<std::byte, 1>()).ok());
    output_.write_end.Reset();
    WaitForReply();
  }

  void RunCommand(char command) const {
    FF_CHECK(write(input_.write_end.Get(), &command, 1) == 1);
    WaitForReply();
  }

 private:
  void WaitForReply() const {
    char reply = 0;
    FF_CHECK(read(output_.read_end.Get(), &reply, 1) == 1);
  }

  Pipe input_ = CreatePipe().value();
  Pipe output_ = CreatePipe().value();
  const std::unique_ptr<RestoredProcess> process_ = RestoredProcess::CreateNamespaces().value();
};

// Returns the anonymous memory and the page tables of the descendants of `pid`.
uint64_t SumPrivateKib(pid_t pid) {  // NOLINT(misc-no-recursion)
  uint64_t total_kib = 0;
  for (const int tid : ListProcDirectory(pid, "task").value_or(std::vector<int>())) {
    const auto children = ReadProcFile(pid, absl::StrCat("task/", tid, "/children")).value_or("");
    for (const absl::string_view word : SplitWords(children)) {
      const auto child_pid = static_cast<pid_t>(ParseNumber(word));
      const std::string status = ReadProcFile(child_pid, "status").value_or("");
      total_kib += ParseNumber(FindField(status, "RssAnon")) +
                   ParseNumber(FindField(status, "VmPTE")) + SumPrivateKib(child_pid);
    }
  }
  return total_kib;
}

void RunBenchmark(const char* image_mib, size_t process_count) {
  const std::shared_ptr<Snapshot> snapshot = CaptureGuest(image_mib);
  const TestHost host;
  host.GetTransport().SetSource(snapshot);
  proto::GenerationSpec spec;
  spec.set_generation_id(std::string(sizeof GenerationSecret::id, '\0'));
  spec.set_generation_key(std::string(sizeof GenerationSecret::key, '\0'));
  spec.set_serialized_descriptor(snapshot->GetDescriptor().SerializeAsString());
  const auto image =
      OpenForkImage(host.GetPager(), /*files=*/nullptr, spec, {}, /*snapshot=*/nullptr).value();
  const PageRange all_pages{0, image->descriptor.layout().page_count()};
  RunInParallel(all_pages.page_count / kPagesPerHugePage + 1, 4, [&](size_t index) {
    host.GetTransport().GetLastSession().SendPages(
        IntersectRanges(all_pages, {index * kPagesPerHugePage, kPagesPerHugePage}));
  });

  const auto print_times = [&](const char* name, const std::function<void()>& run) {
    absl::PrintF("%-9s", name);
    for (size_t index = 0; index < process_count; ++index) {
      const TimePoint start_time = Clock::now();
      run();
      absl::PrintF(" %7.1f", static_cast<double>(ToMicroseconds(Clock::now() - start_time)) / 1e3);
    }
    absl::PrintF("\n");
  };
  std::list<GuestCopy> copies;
  const auto run_in_next_copy = [&](char command) {
    copies.front().RunCommand(command);
    copies.splice(copies.end(), copies, copies.begin());
  };
  print_times("start_ms", [&] { copies.emplace_back(image); });
  print_times("read_ms", [&] { run_in_next_copy('r'); });
  absl::PrintF("image_mib %d\nprivate_mib %.1f\n", host.GetPager().GetStoredBytes() >> 20,
               static_cast<double>(SumPrivateKib(getpid())) / 1024);
  print_times("exit_ms", [&] { copies.pop_front(); });
  print_times("write_ms", [&] { GuestCopy(image).RunCommand('w'); });
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    absl::FPrintF(stderr, "usage: start_benchmark IMAGE_MIB PROCESS_COUNT\n");
    return 2;
  }
  flockfork::RunBenchmark(arguments[1], flockfork::ParseNumber(arguments[2]));
}
