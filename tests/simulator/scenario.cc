#include "scenario.h"

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <vector>

#include "tcp_flow.h"

namespace flockfork::simulator {
namespace {

constexpr size_t kSampledPageCount = 2000;

PageList ListPages(PageIndex first_page, PageIndex end_page) {
  PageList pages(end_page - first_page);
  std::iota(pages.begin(), pages.end(), first_page);
  return pages;
}

PageList SamplePages(PageList pages, size_t count, uint64_t seed) {
  std::ranges::shuffle(pages, std::mt19937_64(seed));
  pages.resize(std::min(count, pages.size()));
  return pages;
}

template <typename Value>
Value FindQuantile(std::vector<Value> values, double quantile) {
  if (values.empty()) return {};
  std::ranges::sort(values);
  return values[static_cast<size_t>(quantile * static_cast<double>(values.size() - 1))];
}

// Hosts 0 to clone_count - 1 run the clones of all forks. The standby and the servers follow.
class ScenarioRun {
 public:
  explicit ScenarioRun(const Scenario& scenario)
      : scenario_(scenario),
        page_count_((scenario.image_mib << 20) / kPageSize),
        disturbed_hosts_(scenario.ListDisturbedHosts()),
        simulation_(GetSimulationConfig(scenario)),
        forks_(scenario.fork_count) {}

  Figures RunForks() {
    for (size_t index = 0; index < forks_.size(); ++index) {
      simulation_.ScheduleAt(scenario_.first_fork_time + index * scenario_.fork_interval,
                             [this, index] { StartFork(index); });
    }
    const size_t server = scenario_.clone_count + 1;
    for (size_t index = 0; index < scenario_.outgoing_tcp_count; ++index) {
      ScheduleTcpFlow(server, index % scenario_.clone_count);
    }
    for (size_t index = 0; index < scenario_.incoming_tcp_count; ++index) {
      ScheduleTcpFlow(index % scenario_.clone_count, server);
    }
    if (scenario_.slow_rate_fraction) {
      LinkConfig& link = simulation_.GetPort(GetLastClone()).link;
      link.bytes_per_second *= *scenario_.slow_rate_fraction;
      link.is_queue_charged_to_sender = scenario_.is_slow_queue_charged_to_sender;
    }
    for (size_t host = 0; scenario_.mean_dip_interval && host < scenario_.clone_count; ++host) {
      ScheduleDip(host);
    }
    simulation_.ScheduleAt(scenario_.event_time, [this] { InjectEvents(); });
    for (const LinkChange& change : scenario_.link_changes) {
      simulation_.ScheduleAt(change.time, [this, &change] {
        if (!link_reset_time_) ApplyLinkChange(change, scenario_.simulation.link, simulation_);
      });
    }
    if (spdlog::should_log(spdlog::level::debug)) LogProgress();
    if (scenario_.link_reset_timeout) {
      RunClones(disturbed_hosts_, *scenario_.link_reset_timeout);
      link_reset_time_ = simulation_.GetElapsedTime();
      for (const size_t host : disturbed_hosts_)
        simulation_.SetLink(host, scenario_.simulation.link);
    }
    const bool is_finished = RunClones({}, scenario_.timeout - simulation_.GetElapsedTime());
    simulation_.RunFor(scenario_.linger_duration);
    Figures figures = ComputeFigures();
    figures.is_finished = is_finished;
    return figures;
  }

 private:
  struct ForkRun {
    Duration start_time{};
    Participant* server = nullptr;
    Participant* standby = nullptr;
    std::vector<Participant*> clones;
  };

  static SimulationConfig GetSimulationConfig(const Scenario& scenario) {
    SimulationConfig config = scenario.simulation;
    config.host_count = scenario.clone_count + 1 + scenario.fork_count;
    return config;
  }

  size_t GetLastClone() const { return scenario_.clone_count - 1; }

  void StartFork(size_t fork_index) {
    std::vector<size_t> servers = {scenario_.clone_count + 1 + fork_index};
    if (scenario_.has_standby) servers.push_back(scenario_.clone_count);
    simulation_.GetPort(servers[0]).link.bytes_per_second *= scenario_.server_link_factor;
    simulation_.GetPort(servers[0]).link.max_send_jitter = scenario_.max_server_jitter;
    std::vector<size_t> receivers(scenario_.clone_count);
    std::iota(receivers.begin(), receivers.end(), 0);
    Fork fork = simulation_.CreateFork(page_count_, servers, receivers, scenario_.random_fraction);
    if (scenario_.workload == Workload::kProbe) {
      fork.shape.prefetch_ranges = {{0, page_count_ * 9 / 10}};
    }
    if (scenario_.is_image_hinted) fork.shape.prefetch_ranges = {{0, page_count_}};
    ForkRun& run = forks_[fork_index];
    run.start_time = simulation_.GetElapsedTime();
    run.server = &simulation_.OpenSession(servers[0], fork, {.has_snapshot = true});
    if (scenario_.has_standby) run.standby = &simulation_.OpenSession(servers[1], fork);
    for (const size_t host : receivers) {
      Participant::Config config{.common_page_count = scenario_.common_page_count,
                                 .is_cache_inherited = scenario_.are_caches_inherited,
                                 .modified_fraction = scenario_.modified_fraction};
      config.cached_fraction =
          host < scenario_.warm_count ? scenario_.cached_fraction : scenario_.other_cached_fraction;
      if (fork_index == 0) simulation_.PauseHost(host, host * scenario_.open_interval);
      if (scenario_.are_caches_uneven && config.cached_fraction) {
        *config.cached_fraction *=
            static_cast<double>(host + 1) / static_cast<double>(receivers.size());
        config.cache_offset = host;
      }
      Participant& clone = simulation_.OpenSession(host, fork, config);
      const bool is_probe = scenario_.workload == Workload::kProbe && host == 0;
      clone.StartClone(ListAccesses(host), is_probe ? Duration(5ms) : 300ns);
      run.clones.push_back(&clone);
    }
  }

  PageList ListAccesses(size_t clone_index) {
    const uint64_t seed = simulation_.GetRandom()();
    switch (scenario_.workload) {
      case Workload::kRandom:
        return SamplePages(ListPages(0, page_count_), page_count_, seed);
      case Workload::kSequential:
        return ListPages(0, page_count_);
      case Workload::kSameOrder:
        return SamplePages(ListPages(0, page_count_), kSampledPageCount, scenario_.simulation.seed);
      case Workload::kSparse:
        return SamplePages(ListPages(0, page_count_),
                           (page_count_ / 1000 + clone_index) / scenario_.clone_count, seed);
      case Workload::kRandomHalf:
        return SamplePages(ListPages(0, page_count_ / 2), page_count_, seed);
      case Workload::kSequentialHalf:
        return ListPages(0, page_count_ / 2);
      case Workload::kProbe:
        if (clone_index > 0) return {page_count_ * 9 / 10 - 1};
        return SamplePages(ListPages(page_count_ * 9 / 10, page_count_), page_count_ / 400, seed);
    }
    return {};
  }

  void ScheduleTcpFlow(size_t source, size_t destination) {
    TcpFlow& flow = tcp_flows_.emplace_back(
        simulation_.GetNetwork(),
        TcpFlow::Config{source, destination, scenario_.simulation.options.mtu});
    simulation_.ScheduleAt(scenario_.tcp_start_time, [&flow] { flow.SendSegments(); });
    if (scenario_.tcp_end_time) {
      simulation_.ScheduleAt(*scenario_.tcp_end_time, [&flow] { flow.StopSending(); });
    }
  }

  void ScheduleDip(size_t host) {
    const auto draw_duration = [&](Duration mean) {
      return FromSeconds(ToSeconds(mean) *
                         std::exponential_distribution<double>()(simulation_.GetRandom()));
    };
    const Duration start_time =
        simulation_.GetElapsedTime() + draw_duration(scenario_.mean_dip_interval.value());
    simulation_.ScheduleAt(start_time,
                           [this, host] { simulation_.GetPort(host).link.bytes_per_second /= 10; });
    simulation_.ScheduleAt(start_time + draw_duration(scenario_.mean_dip_duration), [this, host] {
      simulation_.GetPort(host).link.bytes_per_second *= 10;
      ScheduleDip(host);
    });
  }

  void InjectEvents() {
    if (scenario_.is_slow_link_repaired) {
      simulation_.GetPort(GetLastClone()).link = scenario_.simulation.link;
    }
    if (scenario_.pause_duration) simulation_.PauseHost(GetLastClone(), *scenario_.pause_duration);
    if (scenario_.is_multicast_dropped) simulation_.SetMulticastEnabled(false);
    if (scenario_.is_server_killed) simulation_.PauseHost(forks_[0].server->GetHost(), 24h);
  }

  // Returns whether all clones outside `ignored_hosts` have finished within `timeout`.
  bool RunClones(const std::set<size_t>& ignored_hosts, Duration timeout) {
    const auto is_fork_finished = [&](const ForkRun& run) {
      return run.server != nullptr && std::ranges::all_of(run.clones, [&](Participant* clone) {
               return clone->GetFinishTime() || ignored_hosts.contains(clone->GetHost());
             });
    };
    return simulation_.RunUntil(
        [&] {
          if (scenario_.do_finished_clones_leave) CloseFinishedSessions();
          return std::ranges::all_of(forks_, is_fork_finished);
        },
        timeout);
  }

  // Repeats every 100 ms.
  void LogProgress() {
    std::string text;
    for (const Participant* clone : forks_[0].clones) {
      const TransportCounters& counters = clone->GetPeer().GetCounters();
      absl::StrAppendFormat(&text, " %d/%d", clone->GetPages().GetSize() * kPageSize >> 20,
                            counters.sent_bytes >> 20);
    }
    spdlog::debug("time={:.1f} s, present/sent MiB:{}", ToSeconds(simulation_.GetElapsedTime()),
                  text);
    simulation_.ScheduleAt(simulation_.GetElapsedTime() + 100ms, [this] { LogProgress(); });
  }

  void CloseFinishedSessions() {
    for (const ForkRun& run : forks_) {
      for (Participant* clone : run.clones) {
        if (clone->GetFinishTime() && clone->IsOpen()) clone->LeaveGroup();
      }
    }
  }

  std::vector<Participant*> SelectClones(const ForkRun& run, bool is_disturbed) const {
    std::vector<Participant*> clones = run.clones;
    std::erase_if(clones, [&](const Participant* clone) {
      return disturbed_hosts_.contains(clone->GetHost()) != is_disturbed;
    });
    return clones;
  }

  static uint64_t SumSentBytes(const ForkRun& run) {
    uint64_t sent_bytes = run.server->GetPeer().GetCounters().sent_bytes;
    if (run.standby != nullptr) sent_bytes += run.standby->GetPeer().GetCounters().sent_bytes;
    for (const Participant* clone : run.clones) {
      sent_bytes += clone->GetPeer().GetCounters().sent_bytes;
    }
    return sent_bytes;
  }

  double GetFinishTime(const ForkRun& run, std::span<Participant* const> clones) const {
    Duration time{};
    for (const Participant* clone : clones) {
      time = std::max(time, clone->GetFinishTime().value_or(scenario_.timeout) - run.start_time);
    }
    return ToSeconds(time);
  }

  double ToImageFraction(uint64_t size_bytes) const {
    return static_cast<double>(size_bytes) / static_cast<double>(page_count_ * kPageSize);
  }

  Figures ComputeFigures() {
    const ForkRun& run = forks_[0];
    const TransportCounters& counters = run.server->GetPeer().GetCounters();
    std::vector<double> finish_times;
    finish_times.reserve(forks_.size());
    for (const ForkRun& fork : forks_) {
      finish_times.push_back(GetFinishTime(fork, SelectClones(fork, /*is_disturbed=*/false)));
    }
    Figures figures{
        .wire_time = scenario_.GetWireTime(),
        .first_finish_time = std::ranges::min(finish_times),
        .finish_time = std::ranges::max(finish_times),
        .disturbed_finish_time = GetFinishTime(run, SelectClones(run, /*is_disturbed=*/true)),
        .link_reset_time = ToSeconds(link_reset_time_.value_or(Duration{})),
        .server_copies = ToImageFraction(counters.group_payload_bytes +
                                         counters.unicast_payload_bytes + counters.repair_bytes),
        .server_sent_copies = ToImageFraction(counters.sent_bytes),
        .total_sent_copies = ToImageFraction(SumSentBytes(run)),
        .standby_copies = ToImageFraction(counters.standby_payload_bytes),
        .p99_fault_latency = ToSeconds(FindQuantile(run.clones[0]->GetFaultLatencies(), 0.99)),
        .is_standby_complete = run.standby != nullptr && run.standby->GetPeer().IsComplete(),
        .server_counters = counters};
    figures.sends_per_page =
        figures.server_copies / ToImageFraction(run.clones[0]->GetPages().GetSize() * kPageSize);
    for (const TcpFlow& flow : tcp_flows_) {
      figures.tcp_copies += ToImageFraction(flow.GetDeliveredBytes());
    }
    std::vector<uint64_t> received_bytes;
    std::vector<double> clone_times;
    for (Participant* clone : SelectClones(run, /*is_disturbed=*/false)) {
      clone_times.push_back(GetFinishTime(run, {&clone, 1}));
      received_bytes.push_back(simulation_.GetPort(clone->GetHost()).received_bytes);
      AddCloneFigures(*clone, figures);
    }
    figures.median_finish_time = FindQuantile(clone_times, 0.5);
    figures.median_received_bytes = ToImageFraction(FindQuantile(received_bytes, 0.5));
    return figures;
  }

  void AddCloneFigures(const Participant& clone, Figures& figures) const {
    const auto raise = [](double& maximum, double value) { maximum = std::max(maximum, value); };
    const TransportCounters& counters = clone.GetPeer().GetCounters();
    figures.clone_counters += counters;
    raise(figures.duplicate_fraction, static_cast<double>(counters.duplicate_bytes) /
                                          static_cast<double>(counters.received_bytes));
    raise(figures.end_game_fraction, 1 - ToSeconds(FindQuantile(clone.GetArrivalTimes(), 0.9)) /
                                             ToSeconds(FindQuantile(clone.GetArrivalTimes(), 1)));
    const PageList upper_pages =
        clone.GetPages().ListPages({page_count_ / 2, page_count_ / 2}, page_count_);
    raise(figures.upper_half_fraction, 2 * ToImageFraction(upper_pages.size() * kPageSize));
    raise(figures.longest_fault, ToSeconds(FindQuantile(clone.GetFaultLatencies(), 1)));
  }

  const Scenario& scenario_;
  uint64_t page_count_;
  std::set<size_t> disturbed_hosts_;
  std::optional<Duration> link_reset_time_;
  Simulation simulation_;
  std::vector<ForkRun> forks_;
  std::deque<TcpFlow> tcp_flows_;
};

}  // namespace

double Scenario::GetWireTime() const {
  return static_cast<double>(image_mib << 20) / simulation.link.bytes_per_second;
}

std::set<size_t> Scenario::ListDisturbedHosts() const {
  std::set<size_t> hosts;
  if (slow_rate_fraction || pause_duration) hosts.insert(clone_count - 1);
  for (const LinkChange& change : link_changes) hosts.insert(change.host);
  return hosts;
}

Figures RunScenario(const Scenario& scenario) { return ScenarioRun(scenario).RunForks(); }

}  // namespace flockfork::simulator
