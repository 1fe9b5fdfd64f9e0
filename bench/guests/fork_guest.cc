// The parent that bench/fork_benchmark.py runs. Its argument is a JSON object of options.
//
// For each fork it prints three JSON lines: "ready" before the call, "delivered" once every clone
// has finished its first slice, and "finished" with all measurements. After each of the first two
// it waits for a line on standard input, so that the caller can read counters.
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "clock_offset.h"
#include "workload.h"

namespace flockfork::bench {
namespace {

constexpr int kReferenceRunCount = 3;
constexpr Duration kTimelineInterval = 40ms;

// Maps each network interface of this host to its [received, sent] bytes.
Json ReadInterfaceBytes() {
  Json interfaces = Json::object();
  std::ifstream table("/proc/self/net/dev");
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    std::string name;
    std::array<uint64_t, 9> counters{};
    std::getline(fields >> std::ws, name, ':');
    for (uint64_t& counter : counters) fields >> counter;
    if (fields && name != "lo") interfaces[name] = {counters.front(), counters.back()};
  }
  return interfaces;
}

uint64_t CountResidentBytes(const std::vector<PageSpan>& blocks) {
  uint64_t page_count = 0;
  for (const PageSpan block : blocks) page_count += CountResidentPages(block);
  return page_count * kPageSize;
}

// The lower bound of the pause.
double MeasureBareForkSeconds() {
  pid_t pid = 0;
  const double seconds = MeasureSeconds([&] { pid = fork(); });
  if (pid == 0) _exit(EXIT_SUCCESS);
  waitpid(pid, nullptr, 0);
  return seconds;
}

void ReportEventAndWait(const char* event) {
  std::cout << Json{{"event", event}, {"interface_bytes", ReadInterfaceBytes()}} << std::endl;
  if (std::string line; !std::getline(std::cin, line)) ExitWithError("standard input was closed");
}

class ForkBenchmark {
 public:
  explicit ForkBenchmark(Json options) : options_(std::move(options)) {
    const WorkloadOptions workload_options{.name = options_["workload"],
                                           .seed = options_["seed"],
                                           .index_bytes = GetBytesOption("index_mib"),
                                           .scratch_bytes = GetBytesOption("scratch_mib"),
                                           .is_compressible = options_["compressible"],
                                           .use_hints = !options_["no_hints"],
                                           .rewrite_percent = options_["rewrite_percent"],
                                           .reference_path = options_["reference"],
                                           .slice_read_count = options_["slice_reads"],
                                           .thread_count = options_["threads"]};
    load_seconds_ = MeasureSeconds([&] {
      workload_ = workload_options.name == "align" ? CreateAlignWorkload(workload_options)
                                                   : CreateScanWorkload(workload_options);
    });
    const PagePattern pattern(~workload_options.seed);
    const PageSpan other_pages = AllocatePages(GetBytesOption("other_mib") / kPageSize);
    for (PageIndex index = 0; index < other_pages.size(); ++index) {
      pattern.FillPage(other_pages[index], index);
    }
  }

  void RunForks() {
    for (int fork_index = 0; fork_index < options_["forks"]; ++fork_index) {
      workload_->PrepareFork(fork_index);
      const bool is_last = fork_index + 1 == options_["forks"];
      const int omitted_count = is_last ? 0 : options_["cold_hosts"].get<int>();
      std::cout << RunFork(options_["clones"].get<int>() - omitted_count) << std::endl;
    }
  }

 private:
  uint64_t GetBytesOption(const char* name) const { return options_[name].get<uint64_t>() << 20; }

  Json RunFork(uint32_t clone_count) {
    Json result = {{"event", "finished"},
                   {"index_bytes", workload_->GetIndexBytes()},
                   {"load_seconds", load_seconds_},
                   {"parent_bytes", ReadMemoryStatistic("Anonymous")},
                   {"parent_huge_page_bytes", ReadMemoryStatistic("AnonHugePages")}};
    const ff_fork_options fork_options{.clone_count = clone_count,
                                       .timeout_ms = options_["fork_timeout_ms"]};
    const ParentClock clock(options_["clock_address"]);
    ReportEventAndWait("ready");

    ff_cluster* cluster = nullptr;
    const double call_time = GetUnixSeconds();
    const int member_id = ff_fork(&fork_options, &cluster);
    const double return_time = GetUnixSeconds();
    if (CheckCall(member_id) > 0) RunClone(cluster, return_time, clock);

    if (ff_wait_barrier(cluster, /*timeout_ms=*/-1) < 0) GatherReports(cluster);  // Says why.
    ReportEventAndWait("delivered");
    const std::jthread clock_server = clock.StartServer();
    CheckCall(ff_wait_barrier(cluster, /*timeout_ms=*/-1));
    result.update({{"fork_id", ff_get_fork_id(cluster)},
                   {"call_time", call_time},
                   {"return_time", return_time},
                   {"clones", GatherReports(cluster)},
                   {"bare_fork_seconds", MeasureBareForkSeconds()}});
    workload_->VerifyReports(result["clones"]);
    ff_close_cluster(cluster);
    return result;
  }

  [[noreturn]] void RunClone(ff_cluster* cluster, double return_time, const ParentClock& clock) {
    Json report = {{"return_time", return_time}, {"initial_interface_bytes", ReadInterfaceBytes()}};
    Json timeline = Json::array();
    std::jthread sampler;
    if (options_["timeline"]) sampler = StartTimeline(timeline);
    const Json measurements = workload_->RunSlice(cluster);
    report["finish_time"] = GetUnixSeconds();
    sampler = {};
    std::this_thread::sleep_for(std::chrono::duration<double>(options_["linger_seconds"]));
    CheckCall(ff_wait_barrier(cluster, /*timeout_ms=*/-1));
    report["interface_bytes"] = ReadInterfaceBytes();
    CheckCall(ff_wait_barrier(cluster, /*timeout_ms=*/-1));

    const ClockOffset offset = clock.MeasureOffset();
    report.update({{"clock_offset_seconds", offset.offset_seconds},
                   {"clock_uncertainty_seconds", offset.uncertainty_seconds},
                   {"timeline", timeline}});
    if (workload_->DoesSliceTouchWholeIndex()) report.update(TimeResidentSlices(cluster));
    report.update(measurements);
    report.update(workload_->DescribeIndex());
    CommitReportAndExit(cluster, report);
  }

  // Appends [time, delivered index bytes] to `timeline` until the thread is stopped.
  std::jthread StartTimeline(Json& timeline) const {
    return std::jthread(
        [&timeline, blocks = workload_->GetIndexBlocks()](const std::stop_token& stop_token) {
          for (bool is_last = false; !is_last; std::this_thread::sleep_for(kTimelineInterval)) {
            is_last = stop_token.stop_requested();
            const uint64_t resident_bytes = CountResidentBytes(blocks);
            timeline.push_back({GetUnixSeconds(), resident_bytes});
          }
        });
  }

  // Times the slice with the index as Flockfork left it, and then entirely on huge pages.
  Json TimeResidentSlices(ff_cluster* cluster) {
    const auto time_slice = [&] { return MeasureSeconds([&] { workload_->RunSlice(cluster); }); };
    Json timings = {{"resident_seconds", time_slice()},
                    {"huge_page_bytes",
                     ReadMemoryStatistic("AnonHugePages") + ReadMemoryStatistic("ShmemPmdMapped")},
                    {"reference_huge_page_fraction", MoveToHugePages(workload_->GetIndexBlocks())}};
    for (int run_index = 0; run_index < kReferenceRunCount; ++run_index) {
      timings["reference_seconds"].push_back(time_slice());
    }
    return timings;
  }

  Json options_;
  double load_seconds_ = 0;
  std::unique_ptr<Workload> workload_;
};

}  // namespace
}  // namespace flockfork::bench

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  namespace bench = flockfork::bench;
  if (argument_count != 2) bench::ExitWithError("start this program with bench/fork_benchmark.py");
  bench::ForkBenchmark(bench::Json::parse(arguments[1])).RunForks();
}
