#include "daemon/pager_setup.h"

#include <limits>

#include "system/available_memory.h"

namespace flockfork {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

MetricFamily MakeCounter(const char* prefix, std::string_view name, std::string_view help,
                         uint64_t value) {
  MetricFamily family{prefix + std::string(name) + "_total", std::string(help),
                      MetricType::Counter};
  family.metric.emplace_back().counter.value = static_cast<double>(value);
  return family;
}

MetricFamily MakeGauge(const char* name, const char* help, uint64_t value) {
  MetricFamily family{name, help, MetricType::Gauge};
  family.metric.emplace_back().gauge.value = static_cast<double>(value);
  return family;
}

MetricFamily MakeFaultHistogram(const FaultLatencyHistogram& latency) {
  MetricFamily family{"flockfork_fault_latency_seconds",
                      "Time from a page fault until its page is resident", MetricType::Histogram};
  auto& histogram = family.metric.emplace_back().histogram;
  const auto& bounds = FaultLatencyHistogram::kBounds;
  for (size_t index = 0; index < latency.counts.size(); ++index) {
    histogram.sample_count += latency.counts[index];
    histogram.bucket.push_back(
        {.cumulative_count = histogram.sample_count,
         .upper_bound = index < bounds.size() ? std::chrono::duration<double>(bounds[index]).count()
                                              : std::numeric_limits<double>::infinity()});
  }
  histogram.sample_sum = static_cast<double>(latency.sum_us) / 1e6;
  return family;
}

}  // namespace

PagerOptions MakePagerOptions(const DaemonConfig& config) {
  return {.transport = config.transport,
          .source_timeout = config.source_timeout,
          .is_reuse_enabled = config.cache.is_enabled,
          .cache_limit_bytes = config.cache.limit_bytes,
          .memory_limit_bytes = config.memory_limit_bytes,
          .read_available_bytes = ReadAvailableMemoryBytes,
          .is_huge_page_collapse_enabled = config.is_huge_page_collapse_enabled};
}

std::vector<MetricFamily> CollectPagerMetrics(const Pager& pager) {
  std::vector<MetricFamily> families{MakeFaultHistogram(pager.GetCounters().fault_latency)};
  for (const PagingCounterField& field : kPagingCounterFields) {
    families.push_back(MakeCounter("flockfork_paging_", field.name, field.description,
                                   pager.GetCounters().*field.member));
  }
  const TransportCounters transport = pager.GetTransportCounters();
  for (const TransportCounterField& field : kTransportCounterFields) {
    families.push_back(MakeCounter("flockfork_transport_", field.name, field.description,
                                   transport.*field.member));
  }
  families.push_back(
      MakeGauge("flockfork_paging_stored_bytes", "Memory of all images", pager.GetStoredBytes()));
  families.push_back(MakeGauge("flockfork_paging_idle_bytes",
                               "Memory of images that no running fork uses", pager.GetIdleBytes()));
  return families;
}

}  // namespace flockfork
