// Runs one scenario in the simulator and prints its figures as JSON.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "scenario.h"

namespace flockfork::simulator {
namespace {

template <typename Enum>
void AddChoice(CLI::App& app, const std::string& name, Enum& value,
               const std::map<std::string, Enum>& choices) {
  app.add_option(name, value)->transform(CLI::CheckedTransformer(choices));
}

template <typename Target>
void AddMilliseconds(CLI::App& app, const std::string& name, Target& duration) {
  app.add_option_function<double>(name, [&](double value) { duration = FromSeconds(value / 1e3); });
}

void AddNetworkOptions(CLI::App& app, SimulationConfig& config) {
  LinkConfig& link = config.link;
  app.add_option("--seed", config.seed);
  app.add_option_function<double>("--link-mbit",
                                  [&](double mbit) { link.bytes_per_second = mbit * 1e6 / 8; });
  app.add_option_function<double>("--worker-pool-mb-per-second", [&](double rate) {
    config.worker_pool_bytes_per_second = rate * 1e6;
  });
  AddMilliseconds(app, "--delay-ms", link.delay);
  AddMilliseconds(app, "--queue-ms", link.queue_limit);
  AddMilliseconds(app, "--scheduling-delay-ms", config.scheduling_delay);
  app.add_option("--min-queue-bytes", link.min_queue_bytes);
  app.add_flag("--charge-queues", link.is_queue_charged_to_sender);
  app.add_option("--loss", link.loss_fraction);
  app.add_option("--loss-burst-length", link.mean_loss_burst_length);
  app.add_option("--duplication", link.duplicate_fraction);
  app.add_option("--reordering", link.reorder_fraction);
  app.add_option("--multicast", config.has_multicast);

  TransportOptions& options = config.options;
  app.add_option("--mtu", options.mtu)->check(CLI::Range(1280, 65535));
  app.add_option("--prefetch", options.is_prefetch_enabled);
  AddChoice(app, "--fan-out", options.fan_out,
            {{"auto", FanOut::kAuto}, {"relay", FanOut::kRelay}, {"unicast", FanOut::kUnicast}});
  AddChoice(app, "--repair-source", options.repair_source,
            {{"siblings", RepairSource::kSiblings}, {"server", RepairSource::kServer}});
}

// Any of these options enables the CPU model.
void AddCpuOptions(CLI::App& app, std::optional<CpuConfig>& cpu) {
  const auto add_option = [&](const std::string& name, auto set_value) {
    app.add_option_function<double>(
           name, [&cpu, set_value](double value) { set_value(cpu ? *cpu : cpu.emplace(), value); })
        ->check(CLI::PositiveNumber);
  };
  add_option("--cores",
             [](CpuConfig& config, double count) { config.core_count = std::ceil(count); });
  add_option("--hosts-per-machine",
             [](CpuConfig& config, double count) { config.hosts_per_machine = std::ceil(count); });
  add_option("--batch-us",
             [](CpuConfig& config, double time) { config.batch_time = FromSeconds(time / 1e6); });
  add_option("--io-mb-per-second",
             [](CpuConfig& config, double rate) { config.io_bytes_per_second = rate * 1e6; });
  add_option("--worker-mb-per-second",
             [](CpuConfig& config, double rate) { config.worker_bytes_per_second = rate * 1e6; });
}

void AddScenarioOptions(CLI::App& app, Scenario& scenario) {
  app.add_option("--clones", scenario.clone_count)->check(CLI::Range(1, 512));
  app.add_option("--image-mib", scenario.image_mib)->check(CLI::Range(4, 65536));
  app.add_option("--random-fraction", scenario.random_fraction);
  AddChoice(app, "--workload", scenario.workload,
            {{"random", Workload::kRandom},
             {"sequential", Workload::kSequential},
             {"same-order", Workload::kSameOrder},
             {"sparse", Workload::kSparse},
             {"random-half", Workload::kRandomHalf},
             {"sequential-half", Workload::kSequentialHalf},
             {"probe", Workload::kProbe}});
  app.add_option("--server-link-factor", scenario.server_link_factor);
  app.add_option("--forks", scenario.fork_count)->check(CLI::Range(1, 16));
  AddMilliseconds(app, "--first-fork-ms", scenario.first_fork_time);
  AddMilliseconds(app, "--fork-interval-ms", scenario.fork_interval);
  AddMilliseconds(app, "--open-interval-ms", scenario.open_interval);
  app.add_flag("--standby", scenario.has_standby);
  AddMilliseconds(app, "--linger-ms", scenario.linger_duration);
  app.add_option("--warm-hosts", scenario.warm_count);
  app.add_option("--cached-fraction", scenario.cached_fraction);
  app.add_option("--other-cached-fraction", scenario.other_cached_fraction);
  app.add_option("--uneven-caches", scenario.are_caches_uneven);
  app.add_flag("--inherit-caches", scenario.are_caches_inherited);
  app.add_flag("--hint-image", scenario.is_image_hinted);
  app.add_option("--modified-fraction", scenario.modified_fraction);
  app.add_option("--slow-rate-fraction", scenario.slow_rate_fraction);
  app.add_flag("--charge-slow-queue", scenario.is_slow_queue_charged_to_sender);
  AddMilliseconds(app, "--server-jitter-ms", scenario.max_server_jitter);
  AddMilliseconds(app, "--dip-interval-ms", scenario.mean_dip_interval);
  AddMilliseconds(app, "--dip-ms", scenario.mean_dip_duration);
  app.add_option("--outgoing-tcp", scenario.outgoing_tcp_count);
  app.add_option("--incoming-tcp", scenario.incoming_tcp_count);
  AddMilliseconds(app, "--tcp-start-ms", scenario.tcp_start_time);
  AddMilliseconds(app, "--tcp-end-ms", scenario.tcp_end_time);
  AddMilliseconds(app, "--event-ms", scenario.event_time);
  AddMilliseconds(app, "--pause-ms", scenario.pause_duration);
  AddMilliseconds(app, "--timeout-ms", scenario.timeout);
  app.add_flag("--repair-slow-link", scenario.is_slow_link_repaired);
  app.add_flag("--drop-multicast", scenario.is_multicast_dropped);
  app.add_flag("--kill-server", scenario.is_server_killed);
  app.add_flag("--finished-clones-leave", scenario.do_finished_clones_leave);
  app.add_option_function<std::vector<std::string>>(
      "--link-changes",
      [&](const std::vector<std::string>& values) {
        for (const std::string& value : values) {
          const std::optional<LinkChange> change = ParseLinkChange(value);
          if (!change || change->host > scenario.clone_count) {
            throw CLI::ConversionError(value, "--link-changes");
          }
          scenario.link_changes.push_back(*change);
        }
      },
      "Each is TIME_MS:HOST:KIND:VALUE, see link_change.h");
}

nlohmann::ordered_json FormatCounters(const TransportCounters& counters) {
  nlohmann::ordered_json json;
  for (const TransportCounterField& field : kTransportCounterFields) {
    if (counters.*field.member != 0) json[std::string(field.name)] = counters.*field.member;
  }
  return json;
}

nlohmann::ordered_json FormatFigures(const Figures& figures) {
  const auto round = [](double value) { return std::round(value * 1e3) / 1e3; };
  return {{"is_finished", figures.is_finished},
          {"wire_time_s", round(figures.wire_time)},
          {"finish_w", round(figures.finish_time / figures.wire_time)},
          {"median_finish_w", round(figures.median_finish_time / figures.wire_time)},
          {"first_fork_finish_w", round(figures.first_finish_time / figures.wire_time)},
          {"disturbed_finish_w", round(figures.disturbed_finish_time / figures.wire_time)},
          {"server_copies", round(figures.server_copies)},
          {"total_sent_copies", round(figures.total_sent_copies)},
          {"tcp_copies", round(figures.tcp_copies)},
          {"standby_copies", round(figures.standby_copies)},
          {"sends_per_page", round(figures.sends_per_page)},
          {"median_received", round(figures.median_received_bytes)},
          {"duplicate_fraction", round(figures.duplicate_fraction)},
          {"end_game_fraction", round(figures.end_game_fraction)},
          {"upper_half_fraction", round(figures.upper_half_fraction)},
          {"p99_fault_ms", round(figures.p99_fault_latency * 1e3)},
          {"longest_fault_s", round(figures.longest_fault)},
          {"server_counters", FormatCounters(figures.server_counters)},
          {"clone_counters", FormatCounters(figures.clone_counters)}};
}

int RunSimulator(int argc, char** argv) {
  CLI::App app("Simulates page distribution. The options are the fields of scenario.h.");
  Scenario scenario;
  AddNetworkOptions(app, scenario.simulation);
  AddCpuOptions(app, scenario.simulation.cpu);
  AddScenarioOptions(app, scenario);
  bool is_verbose = false;
  app.add_flag("--verbose", is_verbose, "Log each control interval");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(is_verbose ? spdlog::level::debug : spdlog::level::warn);
  const Figures figures = RunScenario(scenario);
  std::cout << FormatFigures(figures) << '\n';
  return figures.is_finished ? 0 : 1;
}

}  // namespace
}  // namespace flockfork::simulator

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argc, char** argv) { return flockfork::simulator::RunSimulator(argc, argv); }
