// One job of bench/load_generator.py. Its argument is a JSON object of options.
//
// The parent fills an image and forks. Each clone verifies every page in its own random order,
// stays alive for the job's duration, and commits its timings. The parent prints one JSON line.
#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "clock_offset.h"
#include "process_memory.h"

namespace flockfork::bench {
namespace {

void VerifyPages(const PagePattern& pattern, PageSpan pages, uint64_t order_seed) {
  std::vector<uint32_t> order(pages.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937_64(order_seed));
  for (const PageIndex index : order) {
    if (!pattern.IsPageCorrect(pages[index], index)) {
      ExitWithError(absl::StrCat("page ", index, " differs from the parent's"));
    }
  }
}

[[noreturn]] void RunClone(const Json& options, ff_cluster* cluster, double return_time,
                           const PagePattern& pattern, PageSpan pages, const ParentClock& clock) {
  const auto scan_image = [&] { VerifyPages(pattern, pages, ff_get_member_id(cluster)); };
  scan_image();
  const double finish_time = GetUnixSeconds();
  std::this_thread::sleep_for(std::chrono::duration<double>(options["duration_seconds"]));
  const double resident_seconds = MeasureSeconds(scan_image);
  const double offset = clock.MeasureOffset().offset_seconds;
  CommitReportAndExit(cluster, {{"return_time", return_time + offset},
                                {"delivery_time", finish_time + offset - resident_seconds}});
}

Json RunJob(const Json& options) {
  const PagePattern pattern(options["seed"].get<uint64_t>());
  const PageSpan pages = AllocatePages((options["image_mib"].get<uint64_t>() << 20) / kPageSize);
  for (PageIndex index = 0; index < pages.size(); ++index) pattern.FillPage(pages[index], index);

  const ff_fork_options fork_options{.clone_count = options["clone_count"]};
  const ParentClock clock(options["clock_address"]);
  ff_cluster* cluster = nullptr;
  const double call_time = GetUnixSeconds();
  const int member_id = ff_fork(&fork_options, &cluster);
  double start_time = GetUnixSeconds();
  if (CheckCall(member_id) > 0) RunClone(options, cluster, start_time, pattern, pages, clock);

  const double parent_return_time = start_time;
  const std::jthread clock_server = clock.StartServer();
  double delivery_time = start_time;
  int restarted_count = 0;
  for (const Json& report : GatherReports(cluster)) {
    // A later attempt returns from ff_fork when its predecessor fails, which is no start latency.
    if (report["attempt"] != 1) {
      ++restarted_count;
      continue;
    }
    start_time = std::max<double>(start_time, report["return_time"]);
    delivery_time = std::max<double>(delivery_time, report["delivery_time"]);
  }
  return {{"fork_id", ff_get_fork_id(cluster)},
          {"parent_return_ms", 1000 * (parent_return_time - call_time)},
          {"start_latency_ms", 1000 * (start_time - call_time)},
          {"fork_overhead_ms", 1000 * (delivery_time - call_time)},
          {"restarted_clone_count", restarted_count}};
}

}  // namespace
}  // namespace flockfork::bench

int main(int argument_count, char** arguments) {
  namespace bench = flockfork::bench;
  if (argument_count != 2) bench::ExitWithError("start this program with bench/load_generator.py");
  std::cout << bench::RunJob(bench::Json::parse(arguments[1])) << '\n';
}
