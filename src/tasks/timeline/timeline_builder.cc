#include "tasks/timeline/timeline_builder.h"

#include <algorithm>
#include <utility>

namespace flockfork {

void TimelineBuilder::AddRun(const EndedTaskRun& run) {
  if (origin_unix_us_ == 0) origin_unix_us_ = run.start_unix_us;
  const bool is_ordinary = run.outcome == proto::TaskTimeline::COUNTED && !run.is_repeat;
  SpanSet& set = is_ordinary ? ordinary_spans_ : exceptional_spans_;
  set.AppendSpan(set.series[{run.host_name, run.outcome, run.is_repeat}],
                 {run.start_unix_us, run.end_unix_us, run.task_id});
  while (set.span_count > set.max_span_count + set.series.size()) set.HalveResolution();
}

proto::TaskTimeline TimelineBuilder::BuildTimeline() const {
  proto::TaskTimeline timeline;
  timeline.set_origin_unix_us(origin_unix_us_);
  for (const SpanSet* set : {&ordinary_spans_, &exceptional_spans_}) {
    for (const auto& [key, spans] : set->series) {
      const auto& [host_name, outcome, is_repeat] = key;
      proto::TaskTimeline::Series& series = *timeline.add_series();
      series.set_host_name(host_name);
      series.set_outcome(outcome);
      series.set_is_repeat(is_repeat);
      for (const Span& span : spans) {
        proto::TaskTimeline::Span& entry = *series.add_spans();
        entry.set_start_ms((span.start_unix_us - origin_unix_us_) / 1000);
        entry.set_duration_ms((span.end_unix_us - origin_unix_us_) / 1000 - entry.start_ms());
        entry.set_first_task_id(span.first_task_id);
        entry.set_run_count(span.run_count);
      }
    }
  }
  return timeline;
}

void TimelineBuilder::SpanSet::AppendSpan(std::vector<Span>& spans, const Span& span) {
  if (spans.empty() || spans.back().run_count + span.run_count > max_runs_per_span) {
    spans.push_back(span);
    ++span_count;
    return;
  }
  Span& last_span = spans.back();
  last_span.start_unix_us = std::min(last_span.start_unix_us, span.start_unix_us);
  last_span.end_unix_us = std::max(last_span.end_unix_us, span.end_unix_us);
  last_span.first_task_id = std::min(last_span.first_task_id, span.first_task_id);
  last_span.run_count += span.run_count;
}

void TimelineBuilder::SpanSet::HalveResolution() {
  max_runs_per_span *= 2;
  span_count = 0;
  for (auto& [key, spans] : series) {
    for (const Span& span : std::exchange(spans, {})) AppendSpan(spans, span);
  }
}

}  // namespace flockfork
