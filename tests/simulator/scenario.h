// One or more identical forks, the events that disturb them, and the figures that they yield.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "link_change.h"
#include "simulation.h"

namespace flockfork::simulator {

enum class Workload {
  kRandom,      // Each clone reads every page, in its own random order.
  kSequential,  // Each clone reads every page, in ascending order.
  kSameOrder,   // All clones read the same 2,000 random pages in the same order.
  kSparse,      // The clones together read 0.1% of the pages.
  kRandomHalf,
  kSequentialHalf,
  kProbe,  // The first 90% is hinted, while the first clone faults on pages of the rest.
};

struct Scenario {
  // In seconds: the image's size over the rate of an unchanged link.
  double GetWireTime() const;
  std::set<size_t> ListDisturbedHosts() const;

  // `host_count` is derived.
  SimulationConfig simulation;
  size_t clone_count = 16;
  uint64_t image_mib = 64;
  double random_fraction = 1;
  Workload workload = Workload::kRandom;
  // The capacity of the servers' links, as a multiple of the others'.
  double server_link_factor = 1;
  size_t fork_count = 1;
  Duration first_fork_time{};
  Duration fork_interval{};
  // The clones' hosts join the first fork this far apart.
  Duration open_interval{};
  // The standby is on a host without a clone.
  bool has_standby = false;
  // Whether a clone's host closes its session when the clone has finished.
  bool do_finished_clones_leave = false;
  // How long the simulation continues after the last clone has finished.
  Duration linger_duration{};
  Duration timeout = 60s;

  // This many clones' hosts have `cached_fraction` of the pages in their caches.
  size_t warm_count = 0;
  double cached_fraction = 0.995;
  // The same for the hosts of the other clones, which by default have no cache.
  std::optional<double> other_cached_fraction;
  // Warm hosts have from none to `cached_fraction` of the pages, and each has other ones.
  bool are_caches_uneven = false;
  bool are_caches_inherited = false;
  bool is_image_hinted = false;
  PageIndex common_page_count = 0;
  double modified_fraction = 0;

  Duration max_server_jitter{};
  // At random times, this far apart on average, each clone's link falls to a tenth of its rate for
  // a random time with the mean `mean_dip_duration`.
  std::optional<Duration> mean_dip_interval;
  Duration mean_dip_duration = 200ms;

  // TCP connections from the first server's host to the clones' hosts in turn, and in reverse.
  size_t outgoing_tcp_count = 0;
  size_t incoming_tcp_count = 0;
  Duration tcp_start_time{};
  std::optional<Duration> tcp_end_time;

  // Hosts 0 to clone_count - 1 run the clones, and the next one is the standby.
  std::vector<LinkChange> link_changes;
  // If set, the changes end once the undisturbed clones have finished, or after this long.
  std::optional<Duration> link_reset_timeout;

  // The following disturb the last clone.
  std::optional<double> slow_rate_fraction;
  bool is_slow_queue_charged_to_sender = false;
  // The following happen at `event_time`.
  Duration event_time = 500ms;
  bool is_slow_link_repaired = false;
  std::optional<Duration> pause_duration;
  bool is_multicast_dropped = false;
  bool is_server_killed = false;
};

// Times are in seconds. Byte counts are fractions of the image size.
struct Figures {
  bool is_finished = false;
  double wire_time = 0;
  // Of the slowest undisturbed clone, in the fork that was first and last to finish.
  double first_finish_time = 0;
  double finish_time = 0;
  double median_finish_time = 0;  // Of the undisturbed clones of the first fork.
  double disturbed_finish_time = 0;
  double link_reset_time = 0;
  double server_copies = 0;
  // With headers, control messages and what the network has dropped.
  double server_sent_copies = 0;
  double total_sent_copies = 0;
  double tcp_copies = 0;  // What the TCP connections have delivered.
  double standby_copies = 0;
  double median_received_bytes = 0;
  // The highest among the undisturbed clones' hosts.
  double duplicate_fraction = 0;
  double end_game_fraction = 0;  // The share of the time that the last 10% of the pages took.
  double upper_half_fraction = 0;
  double longest_fault = 0;
  double p99_fault_latency = 0;  // Of the first clone.
  double sends_per_page = 0;
  bool is_standby_complete = false;
  TransportCounters server_counters;  // Of the first fork.
  TransportCounters clone_counters;   // Summed over the clones of the first fork.
};

Figures RunScenario(const Scenario& scenario);

}  // namespace flockfork::simulator
