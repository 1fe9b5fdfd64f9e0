#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "proto/jobs.pb.h"

namespace flockfork {

struct EndedTaskRun {
  std::string host_name;
  uint64_t task_id = 0;
  int64_t start_unix_us = 0;
  int64_t end_unix_us = 0;
  proto::TaskTimeline::Outcome outcome = proto::TaskTimeline::COUNTED;
  bool is_repeat = false;
};

// Accumulates the task runs of one fork in bounded memory. Beyond its limit, it merges consecutive
// runs of one host and outcome into spans. Repeated and unsuccessful runs have a limit of their
// own, so they stay visible among millions of ordinary runs. Not thread-safe.
class TimelineBuilder {
 public:
  static constexpr size_t kMaxOrdinarySpanCount = 4096;
  static constexpr size_t kMaxExceptionalSpanCount = 1024;

  void AddRun(const EndedTaskRun& run);
  proto::TaskTimeline BuildTimeline() const;

 private:
  struct Span {
    int64_t start_unix_us = 0;
    int64_t end_unix_us = 0;
    uint64_t first_task_id = 0;
    uint64_t run_count = 1;
  };

  // The host, the outcome and is_repeat.
  using SeriesKey = std::tuple<std::string, proto::TaskTimeline::Outcome, bool>;

  // Holds at most max_span_count spans beyond the first of each series.
  struct SpanSet {
    void AppendSpan(std::vector<Span>& spans, const Span& span);
    void HalveResolution();

    size_t max_span_count = 0;
    size_t span_count = 0;
    uint64_t max_runs_per_span = 1;
    std::map<SeriesKey, std::vector<Span>> series;
  };

  int64_t origin_unix_us_ = 0;
  SpanSet ordinary_spans_{kMaxOrdinarySpanCount};
  SpanSet exceptional_spans_{kMaxExceptionalSpanCount};
};

}  // namespace flockfork
