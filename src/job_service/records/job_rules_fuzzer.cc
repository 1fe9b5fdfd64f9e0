// Applies edited updates of a submitter or controller to a job's record. The record must remain
// decodable and bounded, and a final record must not change.

#include "base/testing/fuzz_edits.h"
#include "job_service/records/job_rules.h"
#include "protocol/job_id.h"

namespace flockfork {
namespace {

constexpr char kJobId[] = "j0000000000001abcdef-1000";

void ApplyEditedUpdate(StoredJob& job, std::string_view& input) {
  proto::JobUpdate update;
  update.set_state(proto::JobSummary::RUNNING);
  update.set_is_final(TakeFuzzByte(input) == 1);
  update.set_started_unix_us(1);
  update.set_failure_reason("reason");
  update.set_log_tail(std::string(kMaxLogTailBytes - 1, 'x') + "\n");
  if (!update.ParseFromString(ApplyFuzzEdits(update.SerializeAsString(), input))) return;
  ApplyJobUpdate(job, TakeFuzzByte(input) % 8, update, /*now_unix_us=*/2).IgnoreError();
}

void CheckInput(std::string_view input) {
  const std::string job_id = ApplyFuzzEdits(kJobId, input);
  FF_CHECK(!ParseJobOwner(job_id).has_value() ||
           job_id.find_first_not_of("0123456789abcdefj-") == std::string::npos);
  StoredJob job;
  job.record.mutable_summary()->set_job_id(kJobId);
  job.record.mutable_summary()->set_is_detached(TakeFuzzByte(input) % 2 == 0);
  job.record.set_process_credentials(std::string(TakeFuzzByte(input) % 2, 'c'));
  while (!input.empty()) {
    const bool was_final = job.IsFinal();
    const std::string previous_bytes = job.record.SerializeAsString();
    const int operation = TakeFuzzByte(input) % 8;
    if (operation == 0) {
      ClaimJob(job, "host").IgnoreError();
    } else if (operation <= 2) {
      RequestJobEnd(job, operation == 1 ? proto::JobSummary::KILLED : proto::JobSummary::UNKNOWN,
                    "reason", /*now_unix_us=*/2);
    } else {
      ApplyEditedUpdate(job, input);
    }
    const std::string bytes = job.record.SerializeAsString();
    FF_CHECK(job.record.ParseFromString(bytes) && (!was_final || bytes == previous_bytes));
    FF_CHECK(proto::JobSummary::State_IsValid(job.record.summary().state()));
    FF_CHECK(job.record.log_tail().size() <= kMaxLogTailBytes &&
             job.record.summary().failure_reason().size() <= kMaxLogTailBytes);
  }
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flockfork::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
