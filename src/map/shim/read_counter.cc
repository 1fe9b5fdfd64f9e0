#include "map/shim/read_counter.h"

#include <sys/auxv.h>

#include "map/shim/runtime/readable_memory.h"

namespace flockfork {
namespace {

// The layout of ktp_aux_t since bwa 0.7.12.
struct PipelineState {
  const void* reader;
  const void* mate_reader;
  const void* options;
  const void* insert_sizes;
  uint64_t read_count;
  uint32_t copies_comments;
  uint32_t batch_base_count;
  const void* index;
};

channel_protocol::ReadNumbering requested_numbering;
uint64_t recorded_read_count = 0;
thread_local bool is_search_pending = false;
thread_local PipelineState* found_state = nullptr;

bool IsPipelineState(const PipelineState& state) {
  const auto is_pointer = [](const void* address) { return IsReadableMemory(address, 1); };
  return state.batch_base_count == requested_numbering.batch_base_count && state.read_count == 0 &&
         state.copies_comments <= 1 && is_pointer(state.reader) && is_pointer(state.options) &&
         is_pointer(state.index);
}

// Returns null unless the callers' frames have exactly one match.
PipelineState* FindPipelineState() {
  const uintptr_t stack_end = getauxval(AT_RANDOM);  // Those bytes lie above the first frame.
  PipelineState* match = nullptr;
  for (auto address = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
       address + sizeof(PipelineState) <= stack_end; address += alignof(PipelineState)) {
    auto* const state = reinterpret_cast<PipelineState*>(address);
    if (IsPipelineState(*state) && std::exchange(match, state) != nullptr) return nullptr;
  }
  return match;
}

}  // namespace

void RequestReadNumbering(const channel_protocol::ReadNumbering& numbering) {
  requested_numbering = numbering;
  is_search_pending = numbering.batch_base_count != 0 && gettid() == getpid();
}

void SetReadCounterIfRequested() {
  if (!std::exchange(is_search_pending, false)) return;
  found_state = FindPipelineState();
  if (found_state == nullptr) return;
  found_state->read_count = requested_numbering.first_read_ordinal;
  found_state->batch_base_count = requested_numbering.new_batch_base_count;
}

void RecordReadCounter() {
  if (found_state != nullptr) recorded_read_count = found_state->read_count;
}

absl::Status CheckReadCounter() {
  const uint64_t expected_count =
      requested_numbering.first_read_ordinal + requested_numbering.read_count;
  if (recorded_read_count == expected_count) return absl::OkStatus();
  if (found_state == nullptr) {
    return absl::FailedPreconditionError("the program's counter of reads was not found");
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("the program's counter of reads ended at %d instead of %d",
                      recorded_read_count, expected_count));
}

}  // namespace flockfork
