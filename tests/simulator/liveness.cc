#include "liveness.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <numeric>
#include <random>

namespace flockfork::simulator {
namespace {

constexpr double kMinLinkMbit = 0.1;
constexpr double kMinHealthyLinkMbit = 50;
constexpr double kMaxLinkMbit = 10'000;

// In seconds: what one degraded link may cost the healthy clones.
constexpr double kMaxLostTime = 2;
// Without a degraded link, a clone takes at most this multiple of the wire time, plus kStartTime.
constexpr double kMaxWireTimeFactor = 1.5;
constexpr double kStartTime = 1;
// After all links have been restored, a clone takes at most this multiple, plus kRecoveryTime.
constexpr double kMaxRecoveryFactor = 3;
constexpr double kRecoveryTime = 10;
// In images: what the server sends for the group and for each degraded link, and what all hosts
// together send for each member.
constexpr double kMaxServerCopies = 2;
constexpr double kMaxCopiesPerMember = 2;

size_t CountMembers(const Scenario& scenario) {
  return scenario.clone_count + (scenario.has_standby ? 1 : 0);
}

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(uint64_t seed) : random_(seed) { scenario_.simulation.seed = seed; }

  Scenario DrawScenario(std::optional<size_t> clone_count) && {
    DrawNetwork();
    DrawFork();
    scenario_.clone_count = clone_count.value_or(scenario_.clone_count);
    std::vector<size_t> hosts(CountMembers(scenario_));
    std::iota(hosts.begin(), hosts.end(), 0);
    std::ranges::shuffle(hosts, random_);
    if (DrawBool(0.5)) {
      AddLinkChange(hosts[0], /*may_reset=*/false);
      return scenario_;
    }
    hosts.resize(DrawInteger(1, DrawBool(0.85) ? hosts.size() / 2 : hosts.size()));
    for (const size_t host : hosts) {
      for (size_t count = DrawInteger(2, 8); count > 0; --count) {
        AddLinkChange(host, /*may_reset=*/true);
      }
    }
    std::ranges::sort(scenario_.link_changes, {}, &LinkChange::time);
    return scenario_;
  }

 private:
  void DrawNetwork() {
    SimulationConfig& simulation = scenario_.simulation;
    simulation.has_multicast = DrawBool(0.5);
    simulation.options.mtu = DrawChoice({1500, 9000, 9000});
    LinkConfig& link = simulation.link;
    link.bytes_per_second = DrawLogUniform(kMinHealthyLinkMbit, kMaxLinkMbit) * 1e6 / 8;
    link.delay = FromSeconds(DrawLogUniform(20e-6, 500e-6));
    link.queue_limit = FromSeconds(DrawLogUniform(0.01, 0.2));
    link.min_queue_bytes = DrawChoice({0, 256 << 10, 256 << 10, 1 << 20});
    link.is_queue_charged_to_sender = DrawBool(0.25);
    if (DrawBool(0.25)) link.loss_fraction = DrawLogUniform(1e-4, 1e-2);
  }

  void DrawFork() {
    scenario_.clone_count = std::lround(DrawLogUniform(2, 12));
    // Most images exceed the windows, which a member could not close otherwise.
    scenario_.image_mib = DrawBool(0.8) ? DrawInteger(56, 128) : DrawInteger(4, 56);
    scenario_.workload = DrawChoice({Workload::kRandom, Workload::kRandom, Workload::kSequential});
    scenario_.has_standby = DrawBool(0.3);
    scenario_.do_finished_clones_leave = DrawBool(0.5);
    if (DrawBool(0.15)) {
      scenario_.warm_count = scenario_.clone_count;
      scenario_.cached_fraction = DrawUniform(0, 1);
      scenario_.are_caches_uneven = DrawBool(0.5);
    }
  }

  void AddLinkChange(size_t host, bool may_reset) {
    using enum LinkChange::Kind;
    // Early times are more likely, because they leave more of the stream to delay.
    const double time = std::pow(DrawUniform(0, 1), 2) * (scenario_.GetWireTime() + 0.1);
    LinkChange change{.time = FromSeconds(time), .host = host};
    if (!may_reset || DrawBool(0.7)) {
      change.kind = DrawChoice({kRate, kRate, kRate, kUplinkRate, kDownlinkRate, kReceiveLoss,
                                kSendLoss, kDelay, kPause});
      change.value = DrawValue(change.kind);
    }
    scenario_.link_changes.push_back(change);
  }

  double DrawValue(LinkChange::Kind kind) {
    using enum LinkChange::Kind;
    if (kind == kReceiveLoss || kind == kSendLoss) return DrawBool(0.3) ? 100 : DrawUniform(0, 100);
    if (kind == kDelay) return DrawLogUniform(0.1, 2000);
    if (kind == kPause) return DrawLogUniform(1, 6000);
    const double max_mbit = scenario_.simulation.link.bytes_per_second * 8 / 1e6;
    // A link that is only slightly slower is the hardest to tell from the others.
    return DrawLogUniform(DrawBool(0.2) ? max_mbit / 3 : kMinLinkMbit, max_mbit);
  }

  bool DrawBool(double probability) { return std::bernoulli_distribution(probability)(random_); }
  size_t DrawInteger(size_t min, size_t max) {
    return std::uniform_int_distribution(min, max)(random_);
  }
  double DrawUniform(double min, double max) {
    return std::uniform_real_distribution(min, max)(random_);
  }
  double DrawLogUniform(double min, double max) {
    return std::exp(DrawUniform(std::log(min), std::log(max)));
  }
  template <typename Value>
  Value DrawChoice(std::initializer_list<Value> choices) {
    return choices.begin()[DrawInteger(0, choices.size() - 1)];
  }

  std::mt19937_64 random_;
  Scenario scenario_;
};

}  // namespace

Scenario DrawLivenessScenario(uint64_t seed, std::optional<size_t> clone_count) {
  return ScenarioGenerator(seed).DrawScenario(clone_count);
}

std::string DescribeScenario(const Scenario& scenario) {
  const SimulationConfig& simulation = scenario.simulation;
  const LinkConfig& link = simulation.link;
  std::string text = absl::StrFormat(
      "seed=%d multicast=%d clones=%d standby=%d image_mib=%d sequential=%d warm=%d link_mbit=%.0f "
      "mtu=%d queue_ms=%.0f min_queue_kib=%d charged=%d loss=%.2g",
      simulation.seed, simulation.has_multicast, scenario.clone_count, scenario.has_standby,
      scenario.image_mib, scenario.workload == Workload::kSequential, scenario.warm_count,
      link.bytes_per_second * 8 / 1e6, simulation.options.mtu, 1e3 * ToSeconds(link.queue_limit),
      link.min_queue_bytes >> 10, link.is_queue_charged_to_sender, link.loss_fraction);
  for (const LinkChange& change : scenario.link_changes) {
    absl::StrAppendFormat(&text, " %s", FormatLinkChange(change));
  }
  return text;
}

std::vector<BoundedFigure> MeasureLiveness(Scenario scenario) {
  const auto member_count = static_cast<double>(CountMembers(scenario));
  const auto degraded_count = static_cast<double>(scenario.ListDisturbedHosts().size());
  const double wire_time = scenario.GetWireTime();
  const double max_finish_time =
      kMaxWireTimeFactor * wire_time + kStartTime + kMaxLostTime * degraded_count;
  const double max_recovery_time = kMaxRecoveryFactor * wire_time + kRecoveryTime;
  // Longer than the bounds, so that a violation shows its size.
  scenario.link_reset_timeout = FromSeconds(2 * max_finish_time);
  scenario.timeout = FromSeconds(2 * (max_finish_time + max_recovery_time));
  const Figures figures = RunScenario(scenario);

  std::vector<BoundedFigure> results = {
      {"recovery_time", figures.disturbed_finish_time - figures.link_reset_time, max_recovery_time},
      {"server_copies", figures.server_sent_copies, kMaxServerCopies * (1 + degraded_count)},
      {"total_copies", figures.total_sent_copies, kMaxCopiesPerMember * member_count}};
  // The stream follows a degraded majority, so the others need only finish once it has recovered.
  if (2 * degraded_count > member_count) {
    results[0].value = std::max(results[0].value, figures.finish_time - figures.link_reset_time);
    return results;
  }
  results.push_back({"finish_time", figures.finish_time, max_finish_time});
  if (scenario.link_changes.size() == 1) {
    scenario.link_changes[0].kind = LinkChange::Kind::kReset;
    results.push_back(
        {"lost_time", figures.finish_time - RunScenario(scenario).finish_time, kMaxLostTime});
  }
  return results;
}

}  // namespace flockfork::simulator
