#include "report/fork_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <vector>

#include "report/svg_chart.h"
#include "report/task_chart.h"

namespace flockfork {
namespace {

constexpr double kRowHeight = 16;
constexpr double kBarHeight = 13;
constexpr double kDeliveryHeight = 220;

constexpr char kStyleSheet[] = R"(
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif; }
body { max-width: 1100px; margin: 2em auto; padding: 0 1em; }
h1 { font-size: 1.4em; margin-bottom: 0.2em; }
h2 { font-size: 1.1em; margin: 1.8em 0 0.2em; }
code, td { overflow-wrap: anywhere; }
dl { display: flex; flex-wrap: wrap; gap: 0.6em 2.4em; }
dt, p, th { color: gray; font-size: 0.9em; }
dd { margin: 0; font-size: 1.2em; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
th, td { padding: 0.15em 1em 0.15em 0; text-align: left; border-bottom: 1px solid #8883; }
th, td:not(:last-child) { white-space: nowrap; }
svg text { font-size: 11px; fill: currentColor; }
polyline { fill: none; }
rect { shape-rendering: crispEdges; }
i { display: inline-block; width: 0.8em; height: 0.8em; margin: 0 0.3em 0 0.8em; }
.grid { stroke: #8884; }
.delivery { stroke: #0072b2; stroke-opacity: 0.55; stroke-width: 1.5; }
.delivery:hover { stroke-opacity: 1; stroke-width: 3; }
.task { stroke: Canvas; stroke-width: 0.6; shape-rendering: auto; }
.repeated { fill: #0072b2; background: #0072b2; }
.lost { fill: #e69f00; background: #e69f00; }
.starting, .redundant { fill: #999; background: #999; }
.running { fill: #56b4e9; background: #56b4e9; }
.succeeded, .counted { fill: #009e73; background: #009e73; }
.failed, .crashed { fill: #d55e00; background: #d55e00; }
.stalled { fill: #f0e442; background: #f0e442; }
)";

// Times are in seconds since the call of ff_fork.
struct Attempt {
  int clone_id = 0;
  int number = 0;
  std::string host_name;
  std::string state;
  std::string failure_reason;
  double request_time = 0;  // The call of ff_fork, or the failure of the previous attempt.
  double start_time = 0;
  double end_time = 0;
  proto::PagingSummary paging;

  std::string GetName() const {
    return absl::StrFormat("clone %d, attempt %d on %s", clone_id, number, host_name);
  }
  double GetTime(const proto::PagingSummary::Sample& sample) const {
    return std::min(start_time + sample.elapsed_ms() / 1e3, end_time);
  }
};

double ToMebibytes(uint64_t bytes) { return static_cast<double>(bytes) / (1 << 20); }

std::vector<Attempt> ListAttempts(const proto::ForkDetails& fork, int64_t now_unix_us) {
  const proto::ForkRecord& record = fork.record();
  const auto to_seconds = [&](int64_t unix_us) {
    return static_cast<double>(unix_us - record.created_unix_us()) / 1e6;
  };
  std::vector<Attempt> attempts;
  for (int clone_id = 1; clone_id < fork.members_size(); ++clone_id) {
    Attempt attempt{.clone_id = clone_id};
    const auto add_attempt = [&](const auto& times, std::string host_name, std::string state) {
      attempt.host_name = std::move(host_name);
      attempt.state = std::move(state);
      attempt.failure_reason = times.failure_reason();
      attempt.request_time = attempt.end_time;
      attempt.end_time =
          to_seconds(times.ended_unix_us() != 0 ? times.ended_unix_us() : now_unix_us);
      // A first attempt records its start only later. A restart without a start has had no host.
      const double default_start =
          ++attempt.number == 1 ? static_cast<double>(record.start_us()) / 1e6 : attempt.end_time;
      attempt.start_time =
          times.started_unix_us() != 0 ? to_seconds(times.started_unix_us()) : default_start;
      attempts.push_back(attempt);
    };
    const proto::MemberRecord& clone = fork.members(clone_id);
    for (const auto& earlier : clone.earlier_attempts()) {
      add_attempt(earlier, earlier.host_name(), "failed");
    }
    add_attempt(clone, clone.host().name(),
                absl::AsciiStrToLower(proto::MemberRecord::State_Name(clone.state())));
    attempts.back().paging = clone.paging();
  }
  return attempts;
}

std::string RenderFigures(const proto::ForkDetails& fork, size_t attempt_count) {
  const proto::ForkRecord& record = fork.record();
  const std::vector<std::pair<const char*, std::string>> figures = {
      {"State", absl::AsciiStrToLower(proto::ForkSummary::State_Name(fork.state()))},
      {"Parent host", record.parent_host().name()},
      {"Clones", absl::StrCat(record.clone_hosts_size())},
      {"Restarts", absl::StrCat(attempt_count - record.clone_hosts_size())},
      {"Pause", absl::StrFormat("%.1f ms", static_cast<double>(record.pause_us()) / 1e3)},
      {"Start latency", absl::StrFormat("%.0f ms", static_cast<double>(record.start_us()) / 1e3)},
      {"Image", absl::StrFormat("%.1f MiB", ToMebibytes(record.image_bytes()))},
      {"Descriptor", absl::StrFormat("%.1f KiB", ToMebibytes(record.descriptor_bytes() << 10))}};
  std::string html;
  for (const auto& [name, value] : figures) {
    absl::StrAppendFormat(&html, "<div><dt>%s</dt><dd>%s</dd></div>\n", name, EscapeHtml(value));
  }
  return html;
}

void DrawStalls(const Attempt& attempt, double top, SvgChart& chart) {
  proto::PagingSummary::Sample previous;
  for (const proto::PagingSummary::Sample& sample : attempt.paging.samples()) {
    const uint32_t stalled_ms = sample.stalled_ms() - previous.stalled_ms();
    const uint32_t elapsed_ms = std::max(sample.elapsed_ms() - previous.elapsed_ms(), 1U);
    // The height is the fraction of the interval, and leaves the top of the bar visible.
    const double height =
        0.7 * kBarHeight * std::min(1.0, static_cast<double>(stalled_ms) / elapsed_ms);
    if (stalled_ms > 0) {
      chart.AddBox(
          {attempt.GetTime(previous), attempt.GetTime(sample), top + kBarHeight - height, height},
          "stalled",
          absl::StrFormat("%s: waited for pages for %d of %d ms", attempt.GetName(), stalled_ms,
                          elapsed_ms));
    }
    previous = sample;
  }
}

std::string RenderTimeline(const std::vector<Attempt>& attempts) {
  SvgChart chart(std::ranges::max(attempts, {}, &Attempt::end_time).end_time,
                 kRowHeight * static_cast<double>(attempts.size()));
  double top = 0;
  for (const Attempt& attempt : attempts) {
    chart.AddLabel(top + kBarHeight / 2, absl::StrFormat("%s  %d.%d", attempt.host_name,
                                                         attempt.clone_id, attempt.number));
    chart.AddBox({attempt.request_time, attempt.start_time, top, kBarHeight}, "starting",
                 absl::StrFormat("%s: started at %.3f s", attempt.GetName(), attempt.start_time));
    chart.AddBox({attempt.start_time, attempt.end_time, top, kBarHeight}, attempt.state,
                 absl::StrCat(attempt.GetName(), ": ", attempt.state, " ", attempt.failure_reason));
    DrawStalls(attempt, top, chart);
    top += kRowHeight;
  }
  return chart.Render();
}

std::string RenderDelivery(const std::vector<Attempt>& attempts) {
  double end_time = 0;
  uint64_t max_bytes = 0;
  for (const Attempt& attempt : attempts) {
    for (const proto::PagingSummary::Sample& sample : attempt.paging.samples()) {
      end_time = std::max(end_time, attempt.GetTime(sample));
      max_bytes = std::max(max_bytes, sample.received_bytes());
    }
  }
  if (max_bytes == 0) return "<p>No clone has reported its page delivery yet.</p>\n";
  const double max_mebibytes = ToMebibytes(max_bytes);
  SvgChart chart(end_time, kDeliveryHeight);
  for (const double fraction : {0.0, 0.5, 1.0}) {
    const double y = (1 - fraction) * kDeliveryHeight;
    chart.AddLabel(y, absl::StrFormat("%.1f MiB", fraction * max_mebibytes));
    chart.AddLine({{0, y}, {end_time, y}}, "grid", "");
  }
  for (const Attempt& attempt : attempts) {
    std::vector<std::pair<double, double>> points = {{attempt.start_time, kDeliveryHeight}};
    for (const proto::PagingSummary::Sample& sample : attempt.paging.samples()) {
      const double fraction = ToMebibytes(sample.received_bytes()) / max_mebibytes;
      points.emplace_back(attempt.GetTime(sample), (1 - fraction) * kDeliveryHeight);
    }
    chart.AddLine(points, "delivery", attempt.GetName());
  }
  return chart.Render();
}

std::string RenderAttemptRow(const Attempt& attempt) {
  const proto::PagingSummary& paging = attempt.paging;
  const std::string paging_cells =
      paging.samples().empty()
          ? "<td><td><td><td>"
          : absl::StrFormat("<td>%d<td>%.1f<td>%.1f<td>%.2f", paging.fault_count(),
                            ToMebibytes(paging.received_bytes()),
                            ToMebibytes(paging.reused_bytes()),
                            paging.samples().rbegin()->stalled_ms() / 1e3);
  return absl::StrFormat("<tr><td>%d<td>%d<td>%s<td>%s<td>%.3f<td>%.3f%s<td>%s\n", attempt.clone_id,
                         attempt.number, EscapeHtml(attempt.host_name), attempt.state,
                         attempt.start_time, attempt.end_time, paging_cells,
                         EscapeHtml(attempt.failure_reason));
}

std::string RenderSections(const std::vector<Attempt>& attempts) {
  std::string html = absl::StrCat(
      "<h2>Timeline</h2>\n<p>One row for each attempt, labelled host, clone.attempt. "
      "<i class='starting'></i>starting <i class='stalled'></i>waiting for pages "
      "<i class='running'></i>running <i class='succeeded'></i>succeeded "
      "<i class='failed'></i>failed</p>\n",
      RenderTimeline(attempts),
      "<h2>Page delivery</h2>\n<p>Bytes received, one line for each clone's last attempt.</p>\n",
      RenderDelivery(attempts),
      "<h2>Attempts</h2>\n<table>\n<tr><th>Clone<th>Attempt<th>Host<th>State<th>Start, s<th>End, s"
      "<th>Faults<th>Received, MiB<th>Reused, MiB<th>Stalled, s<th>Failure reason\n");
  for (const Attempt& attempt : attempts) html += RenderAttemptRow(attempt);
  return html + "</table>\n";
}

}  // namespace

std::string RenderForkReport(const proto::ForkDetails& fork,
                             std::span<const proto::TaskTimeline> timelines, int64_t now_unix_us) {
  const proto::ForkRecord& record = fork.record();
  const std::vector<Attempt> attempts = ListAttempts(fork, now_unix_us);
  const std::string body =
      attempts.empty() ? "<p>No clone has started. " + EscapeHtml(record.abort_reason()) + "</p>\n"
                       : RenderTaskSection(record, timelines) + RenderSections(attempts);
  return absl::StrFormat(
      "<!DOCTYPE html>\n<html lang='en'>\n<meta charset='utf-8'>\n"
      "<meta name='viewport' content='width=device-width'>\n<title>Fork %1$s</title>\n"
      "<style>%2$s</style>\n<h1>Fork %1$s</h1>\n<code>%3$s</code>\n<dl>\n%4$s</dl>\n%5$s</html>\n",
      EscapeHtml(record.fork_id()), kStyleSheet, EscapeHtml(record.command()),
      RenderFigures(fork, attempts.size()), body);
}

}  // namespace flockfork
