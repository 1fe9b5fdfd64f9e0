// Prometheus metrics of one daemon. Everything here is thread-safe.
#pragma once

#include <absl/status/statusor.h>
#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/metric_family.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace flockfork {

// metrics.cc has each metric's exported name and help text.
struct Metrics {
  prometheus::Counter& forks_committed;
  prometheus::Counter& forks_failed;
  prometheus::Histogram& start_latency_seconds;
  prometheus::Histogram& pause_seconds;
  prometheus::Counter& reservations_refused;
  prometheus::Counter& clone_restarts;
  prometheus::Counter& coordinator_takeovers;
  prometheus::Gauge& running_clones;
  prometheus::Counter& stored_result_bytes;
  prometheus::Counter& corrupt_replicas;
  prometheus::Counter& restored_replicas;
  prometheus::Counter& etcd_failovers;
  prometheus::Counter& lease_expiries;
  prometheus::Counter& expired_forks;
  prometheus::Counter& quarantined_files;
  prometheus::Gauge& queued_forks;
  prometheus::Histogram& fork_wait_seconds;
  prometheus::Gauge& queued_jobs;
  prometheus::Gauge& running_jobs;
  prometheus::Gauge& longest_job_wait_seconds;
  prometheus::Histogram& job_wait_seconds;
  prometheus::Family<prometheus::Counter>& finished_jobs;      // By "state".
  prometheus::Family<prometheus::Counter>& clone_cpu_seconds;  // By "uid".
};

// For example: GetMetrics().clone_restarts.Increment().
Metrics& GetMetrics();

// Returns the current values of metrics that are counted elsewhere.
using MetricSource = std::function<std::vector<prometheus::MetricFamily>()>;

// Renders GetMetrics() and `source` in Prometheus's text format.
std::string FormatMetrics(const MetricSource& source);

// Serves GetMetrics() and `source` at http://`address`:`port`/metrics until the result is
// destroyed.
absl::StatusOr<std::shared_ptr<void>> ServeMetrics(const std::string& address, uint16_t port,
                                                   MetricSource source);

}  // namespace flockfork
