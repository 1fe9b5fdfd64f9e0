// Checks the liveness bounds for a range of seeds. Prints each violation, and then for each figure
// the run that came closest to its bound.
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <limits>
#include <map>
#include <string>
#include <utility>

#include "liveness.h"

namespace flockfork::simulator {
namespace {

void PrintFigure(const char* label, const BoundedFigure& figure, const Scenario& scenario) {
  absl::PrintF("%s %s=%.3f bound=%.3f %s\n", label, figure.name, figure.value, figure.bound,
               DescribeScenario(scenario));
  std::fflush(stdout);
}

int CheckSeeds(int argc, char** argv) {
  CLI::App app("Simulates forks whose links change at random, and checks the liveness bounds.");
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  std::optional<size_t> clone_count;
  size_t max_clone_count = kMaxGroupSize;
  double max_link_mbit = std::numeric_limits<double>::infinity();
  bool is_single_change = false;
  int verbosity = 0;
  app.add_option("--first-seed", first_seed);
  app.add_option("--seeds", seed_count, "The number of seeds to run");
  app.add_option("--clones", clone_count, "Replaces the drawn number of clones, which is 2 to 12")
      ->check(CLI::Range(size_t{2}, kMaxGroupSize - 1));
  app.add_option("--max-clones", max_clone_count, "Skip seeds with more clones");
  app.add_option("--max-link-mbit", max_link_mbit, "Skip seeds with faster healthy links");
  app.add_flag("--single-change", is_single_change, "Skip seeds with several link changes");
  app.add_flag("-v,--verbose", verbosity, "Print every figure. Twice: log each control interval");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(verbosity > 1 ? spdlog::level::debug : spdlog::level::warn);

  std::map<std::string, std::pair<BoundedFigure, Scenario>> worst_runs;
  uint64_t violation_count = 0;
  for (uint64_t seed = first_seed, run_count = 0; run_count < seed_count; ++seed) {
    const Scenario scenario = DrawLivenessScenario(seed, clone_count);
    if (scenario.clone_count > max_clone_count ||
        scenario.simulation.link.bytes_per_second * 8 / 1e6 > max_link_mbit ||
        (is_single_change && scenario.link_changes.size() > 1)) {
      continue;
    }
    ++run_count;
    for (const BoundedFigure& figure : MeasureLiveness(scenario)) {
      if (!figure.IsWithinBound()) {
        ++violation_count;
        PrintFigure("violation", figure, scenario);
      } else if (verbosity > 0) {
        PrintFigure("passed", figure, scenario);
      }
      auto& worst = worst_runs.try_emplace(figure.name, figure, scenario).first->second;
      if (figure.value / figure.bound > worst.first.value / worst.first.bound) {
        worst = {figure, scenario};
      }
    }
  }
  for (const auto& [name, worst] : worst_runs) PrintFigure("worst", worst.first, worst.second);
  absl::PrintF("seeds=%d violations=%d\n", seed_count, violation_count);
  return violation_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace flockfork::simulator

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return flockfork::simulator::CheckSeeds(argc, argv); }
