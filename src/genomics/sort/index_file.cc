#include "genomics/sort/index_file.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "base/pipe.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

std::string GetIndexPath(const std::string& bam_path, bool is_csi) {
  return bam_path + (is_csi ? ".csi" : ".bai");
}

}  // namespace

absl::Status IndexFile::StartIndex(const EncodingRequest& encoding_request,
                                   std::string_view header) {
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

absl::Status IndexFile::AddRange(const proto::RangeSummary& summary, uint64_t range_bytes) {
  std::vector<IndexEntry> entries;
  for (const proto::RangeSummary::IndexEntry& entry : summary.index_entries()) {
    entries.push_back({entry.reference_id(), entry.begin_position(), entry.end_position(),
                       entry.end_offset() + (bam_bytes_ << kVirtualOffsetShift),
                       entry.mapped_count(), entry.unmapped_count()});
  }
  bam_bytes_ += range_bytes;
  return WriteToEncoder(ViewBytes(entries));
}

absl::Status IndexFile::FinishIndex() {
  encoder_input_.Reset();
  FF_RETURN_IF_ERROR(encoder_.WaitForExit());
  FF_ASSIGN_OR_RETURN(
      const std::string index,
      ReadTextFile(absl::StrCat("/proc/self/fd/", encoder_output_.Get()), SSIZE_MAX));
  is_csi_ = !index.starts_with("BAI");
  const absl::MutexLock lock(&mutex_);
  if (is_discarded_) return absl::CancelledError();
  FF_ASSIGN_OR_RETURN(file_, OutputFile::CreateNew(GetIndexPath(bam_path_, is_csi_)));
  return file_->Write(index);
}

absl::Status IndexFile::CommitIndex() {
  const absl::MutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(file_->Commit());
  // htslib warns about an index that is older than its BAM file.
  utimensat(AT_FDCWD, GetIndexPath(bam_path_, is_csi_).c_str(), nullptr, 0);
  return absl::OkStatus();
}

void IndexFile::DiscardIndex() {
  const absl::MutexLock lock(&mutex_);
  is_discarded_ = true;
  if (file_.has_value()) file_->Discard();
}

absl::Status IndexFile::WriteToEncoder(std::string_view bytes) {
  absl::Status status = WriteFully(encoder_input_.Get(), std::as_bytes(std::span(bytes)));
  if (status.ok()) return status;
  encoder_input_.Reset();
  FF_RETURN_IF_ERROR(encoder_.WaitForExit());  // Its error is the cause of EPIPE.
  return status;
}

}  // namespace flockfork
