// Merges two edited reports of fastp. The result must be an error or valid JSON.

#include <nlohmann/json.hpp>

#include "base/testing/fuzz_edits.h"
#include "genomics/mergers/fastp_report_merger.h"

namespace flockfork {
namespace {

// Two of the 19-digit counts overflow after one edit.
constexpr char kReport[] = R"({"summary":{
"before_filtering":{"total_bases":8,"q20_bases":4000000000000000000,"q30_bases":2,
"gc_content":0.5,"read1_mean_length":4,"read2_mean_length":4},
"after_filtering":{"total_bases":0,"q20_bases":0,"q30_bases":0,"gc_content":0}},
"duplication":{"rate":0},"insert_size":{"histogram":[1,-4000000000000000000]},
"read1_before_filtering":{"total_reads":1,"total_bases":4,"total_cycles":4,
"quality_curves":{"A":[30.5,2]},"content_curves":{"GC":[1]}},
"read2_before_filtering":{"total_reads":1,"total_bases":4,"total_cycles":4},"command":"fastp"})";

void CheckInput(std::string_view input) {
  const bool is_unedited = input.empty();
  FastpReportMerger merger;
  for (int task_index = 0; task_index < 2; ++task_index) {
    if (!merger.AddContent(ApplyFuzzEdits(kReport, input)).ok()) break;
  }
  const absl::StatusOr<std::string> report = merger.FinishFile();
  FF_CHECK(report.ok() ? nlohmann::json::accept(*report) : !is_unedited);
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
