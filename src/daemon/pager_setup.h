// Connects the pager to the daemon's configuration and metrics.
#pragma once

#include "config/daemon_config.h"
#include "metrics/metrics.h"
#include "paging/pager.h"

namespace flockfork {

// The options use the tmpfs in which the previous daemon has left its images.
PagerOptions MakePagerOptions(const DaemonConfig& config);

std::vector<prometheus::MetricFamily> CollectPagerMetrics(const Pager& pager);

}  // namespace flockfork
