#include "metrics/metrics.h"

#include <prometheus/exposer.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <exception>

#include "base/status.h"

namespace flockfork {
namespace {

prometheus::Registry& GetRegistry() {
  static auto* const registry = new prometheus::Registry;
  return *registry;
}

template <typename Builder>
auto& AddFamily(Builder builder, const char* name, const char* help) {
  return builder.Name(absl::StrCat("flockfork_", name)).Help(help).Register(GetRegistry());
}

template <typename Builder, typename... Arguments>
auto& AddMetric(Builder builder, const char* name, const char* help, Arguments... arguments) {
  return AddFamily(builder, name, help).Add({}, arguments...);
}

prometheus::Counter& AddCounter(const char* name, const char* help) {
  return AddMetric(prometheus::BuildCounter(), name, help);
}

prometheus::Histogram& AddDurationHistogram(const char* name, const char* help) {
  return AddMetric(prometheus::BuildHistogram(), name, help,
                   prometheus::Histogram::BucketBoundaries{0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.3,
                                                           0.5, 1, 2.5, 5});
}

prometheus::Gauge& AddGauge(const char* name, const char* help) {
  return AddMetric(prometheus::BuildGauge(), name, help);
}

prometheus::Histogram& AddWaitHistogram(const char* name, const char* help) {
  return AddMetric(
      prometheus::BuildHistogram(), name, help,
      prometheus::Histogram::BucketBoundaries{0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3600, 14400});
}

prometheus::Family<prometheus::Counter>& AddOutcomeCounters(const char* name, const char* help) {
  auto& family = AddFamily(prometheus::BuildCounter(), name, help);
  // Prometheus sees no increase in a series that starts at 1.
  for (const char* state : {"succeeded", "failed", "killed", "unknown"}) {
    family.Add({{"state", state}});
  }
  return family;
}

class Collector : public prometheus::Collectable {
 public:
  explicit Collector(MetricSource source) : source_(std::move(source)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    GetMetrics();  // Registers the metrics, even if none has been used yet.
    std::vector<prometheus::MetricFamily> families = GetRegistry().Collect();
    if (source_) std::ranges::move(source_(), std::back_inserter(families));
    return families;
  }

 private:
  MetricSource source_;
};

struct Endpoint {
  Endpoint(const std::string& address, MetricSource source)
      : collector(std::make_shared<Collector>(std::move(source))),
        // A connection occupies a thread until its request is complete.
        exposer(std::vector<std::string>{"listening_ports", address, "num_threads", "16",
                                         "request_timeout_ms", "2000"}) {
    exposer.RegisterCollectable(collector);
  }

  std::shared_ptr<Collector> collector;
  prometheus::Exposer exposer;
};

}  // namespace

Metrics& GetMetrics() {
  static Metrics metrics{
      .forks_committed = AddCounter("forks_committed_total", "Forks that started from this host."),
      .forks_failed = AddCounter("forks_failed_total", "Calls of ff_fork that failed."),
      .start_latency_seconds = AddDurationHistogram(
          "start_latency_seconds", "Time from a call of ff_fork until its clones are released."),
      .pause_seconds = AddDurationHistogram("pause_seconds", "Time for which a parent is stopped."),
      .reservations_refused =
          AddCounter("reservations_refused_total", "Reservations that admission refused."),
      .clone_restarts = AddCounter("clone_restarts_total", "Attempts started after a failure."),
      .coordinator_takeovers =
          AddCounter("coordinator_takeovers_total", "Forks whose coordination moved here."),
      .running_clones = AddGauge("running_clones", "Clones on this host."),
      .stored_result_bytes =
          AddCounter("stored_result_bytes_total", "Result bytes fsynced on this host."),
      .corrupt_replicas =
          AddCounter("corrupt_replicas_total", "Replicas on this host that failed a checksum."),
      .restored_replicas =
          AddCounter("restored_replicas_total", "Replicas copied here from another replica."),
      .etcd_failovers = AddCounter("etcd_failovers_total", "Moves to another etcd member."),
      .lease_expiries = AddCounter("lease_expiries_total", "Expiries of this host's lease."),
      .expired_forks = AddCounter("expired_forks_total", "Forks removed by the retention rule."),
      .quarantined_files =
          AddCounter("quarantined_files_total", "Files that the ledger does not account for."),
      .queued_forks =
          AddGauge("queued_forks", "Forks of this host that wait for their first hosts."),
      .fork_wait_seconds =
          AddWaitHistogram("fork_wait_seconds", "Time from a call of ff_fork until its admission."),
      .queued_jobs =
          AddGauge("queued_jobs", "The pool's queued jobs. 0 except on the scheduling host."),
      .running_jobs =
          AddGauge("running_jobs", "The pool's running jobs. 0 except on the scheduling host."),
      .longest_job_wait_seconds =
          AddGauge("longest_job_wait_seconds", "Age of the oldest of queued_jobs."),
      .job_wait_seconds = AddWaitHistogram("job_wait_seconds",
                                           "Time from a job's submission until its first clone."),
      .finished_jobs =
          AddOutcomeCounters("finished_jobs_total", "Jobs whose end this host has recorded."),
      .clone_cpu_seconds = AddFamily(prometheus::BuildCounter(), "clone_cpu_seconds_total",
                                     "CPU time of the ended clones on this host, by owner."),
  };
  return metrics;
}

std::string FormatMetrics(const MetricSource& source) {
  return prometheus::TextSerializer().Serialize(Collector(source).Collect());
}

absl::StatusOr<std::shared_ptr<void>> ServeMetrics(const std::string& address, uint16_t port,
                                                   MetricSource source) {
  const std::string endpoint = absl::StrCat(address, ":", port);
  try {
    return std::make_shared<Endpoint>(endpoint, std::move(source));
  } catch (const std::exception& error) {
    return absl::UnavailableError(absl::StrFormat(
        "cannot serve metrics on %s (%s): change metrics_port", endpoint, error.what()));
  }
}

}  // namespace flockfork
