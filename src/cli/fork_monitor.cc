#include "cli/fork_monitor.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <algorithm>
#include <filesystem>
#include <iostream>
#include <map>
#include <thread>

#include "base/status.h"
#include "cli/fork_json.h"
#include "cli/listing.h"

namespace flockfork {
namespace {

constexpr Duration kRefreshInterval = 1s;
// Asking every clone of every fork would open a connection to each host of the pool.
constexpr uint32_t kSampledCloneCount = 4;
constexpr char kClearScreen[] = "\033[H\033[2J";

std::string SummarizeHosts(const std::vector<proto::HostStatus>& hosts) {
  std::map<std::string, int> host_counts;
  uint32_t clone_count = 0;
  for (const proto::HostStatus& host : hosts) {
    ++host_counts[DescribeHost(host)["state"]];
    clone_count += host.clone_count();
  }
  return absl::StrFormat("hosts: %d ready, %d draining, %d down; clones: %d", host_counts["ready"],
                         host_counts["draining"], host_counts["down"], clone_count);
}

std::string FormatRemainingTime(const absl::StatusOr<proto::ReadProgress>& progress) {
  if (!progress.ok() || !progress->has_remaining_seconds()) return "-";
  return absl::FormatDuration(absl::Seconds(progress->remaining_seconds()));
}

// Only the forks of `flockfork map` have a `progress`.
Json DescribeProgress(const proto::ForkSummary& summary, const proto::ForkDetails& fork,
                      const absl::StatusOr<proto::ReadProgress>& progress) {
  std::map<proto::MemberRecord::State, int> clone_counts;
  int restart_count = 0;
  uint64_t delivered_bytes = 0;
  uint32_t reporting_count = 0;
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    const proto::MemberRecord& clone = fork.members(clone_id);
    ++clone_counts[clone.state()];
    restart_count += clone.attempt() - 1;
    if (clone.has_paging()) ++reporting_count;
    delivered_bytes += clone.paging().received_bytes() + clone.paging().reused_bytes();
  }
  const proto::ForkRecord& record = fork.record();
  return {{"fork_id", summary.fork_id()},
          {"age_s", (GetUnixMicroseconds() - record.created_unix_us()) / 1'000'000},
          {"start_ms", record.start_us() / 1000},
          {"running", clone_counts[proto::MemberRecord::RUNNING]},
          {"succeeded", clone_counts[proto::MemberRecord::SUCCEEDED]},
          {"failed", clone_counts[proto::MemberRecord::FAILED]},
          {"restarts", restart_count},
          {"image_mib", record.image_bytes() >> 20},
          {"delivered_mib", delivered_bytes / std::max(reporting_count, 1U) >> 20},
          {"reads", progress.ok() ? Json(progress->read_count()) : "-"},
          {"reads_per_s", progress.ok() ? Json(progress->reads_per_second()) : "-"},
          {"time_left", FormatRemainingTime(progress)},
          {"servers", absl::StrJoin(record.complete_server_names(), ",")},
          {"program", std::filesystem::path(summary.program()).filename()}};
}

absl::Status PrintFrame(const AdminClient& client, const char* prefix) {
  FF_ASSIGN_OR_RETURN(const auto hosts, client.ListHosts());
  FF_ASSIGN_OR_RETURN(const auto summaries, client.ListForks());
  Json rows = Json::array();
  for (const proto::ForkSummary& summary : summaries) {
    if (summary.state() != proto::ForkSummary::RUNNING ||
        summary.phase() == proto::ForkRecord::QUEUED)
      continue;
    const auto fork = client.InspectFork(summary.fork_id(), kSampledCloneCount);
    if (absl::IsNotFound(fork.status())) continue;
    FF_RETURN_IF_ERROR(fork.status());
    rows.push_back(DescribeProgress(summary, *fork, client.ReadProgress(summary.fork_id())));
  }
  std::cout << prefix << SummarizeHosts(hosts) << "; running forks: " << rows.size();
  if (const auto queued_count =
          std::ranges::count(summaries, proto::ForkRecord::QUEUED, &proto::ForkSummary::phase);
      queued_count > 0) {
    std::cout << "; queued forks: " << queued_count;
  }
  std::cout << "\n\n";
  PrintListing(rows, /*is_json=*/false);
  return absl::OkStatus();
}

}  // namespace

absl::Status MonitorForks(const AdminClient& client, bool is_continuous) {
  if (!is_continuous) return PrintFrame(client, "");
  while (true) {
    if (const absl::Status status = PrintFrame(client, kClearScreen); !status.ok()) {
      std::cout << kClearScreen << status.message() << '\n';
    }
    std::cout.flush();
    std::this_thread::sleep_for(kRefreshInterval);
  }
}

}  // namespace flockfork
