#include "genomics/alignments/bam_index.h"

#include <sys/mman.h>

#include "base/pipe.h"
#include "base/text_file.h"
#include "genomics/alignments/sort_format.h"

namespace flockfork {

absl::Status BamIndex::StartIndex(std::string_view header) {
  EncodingRequest encoding_request;
  encoding_request.set_sort_step(EncodingRequest::INDEX);
  FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
  encoder_input_ = std::move(pipe.write_end);
  encoder_.WaitForExit().IgnoreError();  // That of an abandoned index.
  encoder_output_.Reset(memfd_create("bam-index", MFD_CLOEXEC));
  if (!encoder_output_.IsValid()) return MakeErrnoError("memfd_create failed");
  FF_RETURN_IF_ERROR(
      encoder_.StartEncoder(encoding_request, std::move(pipe.read_end), encoder_output_.Get()));
  encoder_.CloseInput();
  bam_bytes_ = header.size();
  FF_RETURN_IF_ERROR(WriteToEncoder(ViewBytes(bam_bytes_)));
  return WriteToEncoder(header);
}

absl::Status BamIndex::AddRange(std::string_view index_entries, uint64_t range_bytes) {
  std::vector<IndexEntry> entries;
  CopyBytes(index_entries, entries);
  for (IndexEntry& entry : entries) entry.end_offset += bam_bytes_ << kVirtualOffsetShift;
  bam_bytes_ += range_bytes;
  return WriteToEncoder(ViewBytes(entries));
}

absl::StatusOr<std::string> BamIndex::FinishIndex() {
  encoder_input_.Reset();
  FF_RETURN_IF_ERROR(encoder_.WaitForExit());
  return ReadTextFile(absl::StrCat("/proc/self/fd/", encoder_output_.Get()), SSIZE_MAX);
}

absl::Status BamIndex::WriteToEncoder(std::string_view bytes) {
  absl::Status status = WriteFully(encoder_input_.Get(), std::as_bytes(std::span(bytes)));
  if (status.ok()) return status;
  encoder_input_.Reset();
  FF_RETURN_IF_ERROR(encoder_.WaitForExit());  // Its error is the cause of EPIPE.
  return status;
}

}  // namespace flockfork
