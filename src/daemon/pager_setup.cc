#include "daemon/pager_setup.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <limits>

#include "results/free_space.h"
#include "system/available_memory.h"
#include "system/image_file_system.h"
#include "system/service_notification.h"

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

// The descriptor stays open until the daemon ends.
int OpenImageFileSystem(const DaemonConfig& config) {
  UniqueFd directory = TakeStoredDescriptor();
  if (directory.IsValid()) return directory.Release();
  // Without a service manager, the operator can mount a tmpfs here. Any other user who could
  // write to it could plant an image.
  directory.Reset(
      open((config.runtime_directory / "images").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct statfs file_system {};
  struct statx attributes {};
  if (fstatfs(directory.Get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC &&
      statx(directory.Get(), "", AT_EMPTY_PATH, STATX_MODE | STATX_UID, &attributes) == 0 &&
      (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 && attributes.stx_uid == 0 &&
      attributes.stx_mode == (S_IFDIR | S_IRWXU)) {
    return directory.Release();
  }
  // After a failure, each fork makes the same call and reports the error.
  directory = CreateImageFileSystem().value_or(UniqueFd());
  if (directory.IsValid()) StoreDescriptor(directory.Get());
  return directory.Release();
}

uint64_t ReadAvailableDiskBytes(const DaemonConfig& config) {
  const uint64_t free_bytes = ReadFreeBytes(config.data_directory).value_or(0);
  return free_bytes - std::min(free_bytes, config.min_free_disk_bytes);
}

}  // namespace

PagerOptions MakePagerOptions(const DaemonConfig& config) {
  return {.transport = config.transport,
          .source_timeout = config.source_timeout,
          .is_reuse_enabled = config.cache.is_enabled,
          .cache_limit_bytes = config.cache.limit_bytes,
          .memory_limit_bytes = config.memory_limit_bytes,
          .read_available_bytes = ReadAvailableMemoryBytes,
          .image_file_system_fd = OpenImageFileSystem(config),
          .disk_cache_directory = config.data_directory / "image-cache",
          .disk_cache_limit_bytes = config.cache.disk_limit_bytes,
          .read_available_disk_bytes = std::bind_front(ReadAvailableDiskBytes, config),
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
