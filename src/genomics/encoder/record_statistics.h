#pragma once

#include <absl/container/flat_hash_map.h>
#include <htslib/sam.h>

#include <algorithm>

#include "genomics/alignments/flag_counts.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// Collects what --flagstat and the CRAM encoder need to know about the records of one task.
class RecordStatistics {
 public:
  void AddRecord(const bam1_t& record) {
    const bam1_core_t& core = record.core;
    flag_counts_.AddRecord(core.flag, core.qual, core.mtid != core.tid);
    if (core.tid < 0) return;
    Span& span = spans_by_id_[core.tid];
    span.begin_position = std::min(span.begin_position, core.pos);
    span.end_position = std::max(span.end_position, bam_endpos(&record));
  }

  // The spans have no names and no sequence lengths.
  void WriteSummary(const proto::EncodingRequest& request, proto::EncodingSummary& summary) const {
    if (request.counts_flags()) {
      summary.mutable_flag_counts()->Assign(flag_counts_.GetCounts().begin(),
                                            flag_counts_.GetCounts().end());
    }
    if (!request.precedes_conversion()) return;
    for (const auto& [reference_id, bounds] : spans_by_id_) {
      proto::ReferenceSpan& span = *summary.mutable_cram_input()->add_spans();
      span.set_reference_id(reference_id);
      span.set_begin_position(std::max<hts_pos_t>(bounds.begin_position, 0));
      span.set_end_position(bounds.end_position);
    }
  }

 private:
  // A CRAM slice has the MD5 sum of all bases from its first record to its last, so a span has no
  // gaps.
  struct Span {
    hts_pos_t begin_position = HTS_POS_MAX;
    hts_pos_t end_position = 0;
  };

  FlagCounts flag_counts_;
  absl::flat_hash_map<int32_t, Span> spans_by_id_;
};

}  // namespace flockfork
