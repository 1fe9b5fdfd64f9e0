// The C and `flockfork map` parents of bench/interface_latency.py and resident_latency.py. With
// `fork`, each member prints the milliseconds from the call until its return.
//
// Usage: latency_guest SIZE_MIB fork CLONE_COUNT | latency_guest SIZE_MIB open|copy INPUT_PATH
#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <thread>

#include "base/time.h"
#include "base/unique_fd.h"
#include "guest_support.h"
#include "process_memory.h"

namespace flockfork::bench {
namespace {

// Keeps the exits of the first clones from competing with the start of the last.
constexpr Duration kIdleDuration = 300ms;

void TimeFork(uint32_t clone_count) {
  const ff_fork_options options{.clone_count = clone_count, .timeout_ms = 30'000};
  ff_cluster* cluster = nullptr;
  int member_id = 0;
  const double latency_ms = 1000 * MeasureSeconds([&] { member_id = ff_fork(&options, &cluster); });
  std::this_thread::sleep_for(kIdleDuration);
  if (CheckCall(member_id) > 0) CommitReportAndExit(cluster, {{"latency_ms", latency_ms}});
  std::cout << latency_ms << '\n';
  for (const Json& report : GatherReports(cluster)) std::cout << report["latency_ms"] << '\n';
}

void ReadInput(const char* path) {
  const UniqueFd input(open(path, O_RDONLY));
  if (!input.IsValid()) ExitWithError(MakeErrnoError("cannot open %s", path).ToString());
  std::this_thread::sleep_for(kIdleDuration);
  for (std::array<char, 4096> buffer{}; read(input.Get(), buffer.data(), buffer.size()) > 0;) {
  }
  std::cout << "done\n";
}

void CopyInput(const char* path, PageSpan pages) {
  const auto bytes = std::as_bytes(pages);
  std::ifstream input(path);
  for (std::string line; std::getline(input, line); std::cout << line << '\n') {
    if (line != "@read-all-pages") continue;
    for (size_t offset = 0; offset < bytes.size(); offset += kPageSize) {
      if (bytes[offset] != std::byte{1}) ExitWithError("a page has the wrong contents");
    }
  }
}

}  // namespace
}  // namespace flockfork::bench

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  namespace bench = flockfork::bench;
  if (argument_count != 4) bench::ExitWithError("start this with bench/interface_latency.py");
  const bench::PageSpan pages =
      bench::AllocatePages((std::stoull(arguments[1]) << 20) / flockfork::kPageSize);
  std::memset(pages.data(), 1, pages.size_bytes());
  if (std::string_view(arguments[2]) == "fork") {
    bench::TimeFork(std::stoul(arguments[3]));
  } else if (std::string_view(arguments[2]) == "copy") {
    bench::CopyInput(arguments[3], pages);
  } else {
    bench::ReadInput(arguments[3]);
  }
}
