// flockfork-encode converts the output of one task, from standard input to standard output. It is a
// program of its own, so that htslib never shares an address space with the user's program.
#include <sysexits.h>

#include <array>
#include <iostream>

#include "base/file_io.h"
#include "base/machine.h"
#include "base/spool_file.h"
#include "base/text_file.h"
#include "genomics/alignments/output_merger.h"
#include "genomics/alignments/read_extraction.h"
#include "genomics/encoder/cram_writer.h"
#include "genomics/encoder/fastq_writer.h"
#include "genomics/encoder/index_builder.h"
#include "genomics/encoder/range_merger.h"
#include "genomics/encoder/sam_encoder.h"
#include "genomics/reads/sam_header_line.h"
#include "protocol/map/task_output.h"

namespace flockfork {
namespace {

constexpr int kMaxCompressionThreadCount = 8;  // One parsing thread cannot supply more.
constexpr int kBlocksPerThread = 64;

absl::Status ReadStandardInput(const OutputMerger::Writer& consume_text) {
  std::array<char, size_t{128} << 10> buffer{};
  while (const ssize_t byte_count = read(STDIN_FILENO, buffer.data(), buffer.size())) {
    if (byte_count < 0) return MakeErrnoError("cannot read the program's standard output");
    FF_RETURN_IF_ERROR(consume_text(std::string_view(buffer.data(), byte_count)));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ReadWholeInput() {
  std::string input;
  FF_RETURN_IF_ERROR(ReadStandardInput([&input](std::string_view text) {
    input += text;
    return absl::OkStatus();
  }));
  return input;
}

// Returns the task's output without the extracted reads, which go to kExtractedFilesFd.
absl::StatusOr<std::string> ReadTaskText(const EncodingRequest& request) {
  FF_ASSIGN_OR_RETURN(std::string input, ReadWholeInput());
  if (!request.has_read_extraction()) return input;
  FF_ASSIGN_OR_RETURN(ExtractedReads reads, ExtractReads(request.read_extraction(), input));
  TaskOutputEncoder encoder;
  std::vector<TaskFile> files;
  for (const auto& [path, content] : reads.contents_by_path) {
    encoder.AppendText(content);
    files.push_back({path, std::string(encoder.FinishOutput({}))});
    encoder.StartOutput();
  }
  const std::string_view bytes = encoder.FinishOutput({.files = std::move(files)});
  FF_RETURN_IF_ERROR(WriteFully(kExtractedFilesFd, std::as_bytes(std::span(bytes))));
  return std::move(reads.sam);
}

absl::StatusOr<proto::EncodingSummary> EncodeText(const EncodingRequest& request,
                                                  std::string_view parent_text,
                                                  std::string_view task_text, BGZF* output) {
  size_t skipped_bytes = request.is_first_task() ? 0 : SIZE_MAX;  // Of each write.
  const auto write_text = [&](std::string_view text) {
    text.remove_prefix(std::min(skipped_bytes, text.size()));
    // A gzip stream of the program is not compressed again.
    return text.starts_with("\x1f\x8b\x08")
               ? WriteFully(STDOUT_FILENO, std::as_bytes(std::span(text)))
               : WriteToBgzf(output, text);
  };
  OutputMerger merger(write_text, GetHeaderLineCount(request));
  FF_RETURN_IF_ERROR(merger.AppendParentOutput(parent_text));
  const std::string_view header = merger.FindTaskHeader(task_text);
  if (!request.is_first_task()) skipped_bytes = header.size();
  FF_RETURN_IF_ERROR(merger.AppendTaskOutput(task_text));
  proto::EncodingSummary summary;
  summary.set_header(header.data(), header.size());
  summary.set_has_output(!task_text.empty());
  return summary;
}

bool StartsWithSam(std::string_view parent_text, std::string_view task_text) {
  std::string line(parent_text.substr(0, parent_text.find('\n')));
  if (line.size() == parent_text.size()) line += TakeField(task_text, '\n');
  return StartsWithSamHeaderLine(line) || SplitSamRecord(line).has_value();
}

absl::StatusOr<proto::EncodingSummary> EncodeProgramOutput(const EncodingRequest& request,
                                                           std::string_view parent_text,
                                                           RunWriter* run_writer, BGZF* output) {
  FF_ASSIGN_OR_RETURN(const std::string tagged_reads,
                      ReadTextFile(absl::StrCat("/proc/self/fd/", kTaggedReadsFd), SSIZE_MAX));
  if (!request.read_extraction().files().empty()) {
    FF_RETURN_IF_ERROR(TagRestorer(tagged_reads)
                           .CheckHasNoTags("the files of --un* and --al* are not SAM; select their "
                                           "reads from --output with `samtools view -f`"));
  }
  std::optional<std::string> task_text;  // Absent if the text can be encoded as it arrives.
  if (!IsSamRequest(request) || request.has_read_extraction()) {
    FF_ASSIGN_OR_RETURN(task_text, ReadTaskText(request));
    if (!IsSamRequest(request) &&
        !(request.keeps_input_tags() && StartsWithSam(parent_text, *task_text))) {
      // An empty output can be SAM without a header and without aligned reads.
      if (!task_text->empty() || request.collects_files()) {
        FF_RETURN_IF_ERROR(TagRestorer(tagged_reads)
                               .CheckHasNoTags("the program's standard output is not SAM; use "
                                               "--outStd SAM for STAR or -a for minimap2"));
      }
      return EncodeText(request, parent_text, *task_text, output);
    }
  }
  SamEncoder encoder(request, output, run_writer, tagged_reads);
  FF_RETURN_IF_ERROR(encoder.AppendParentText(parent_text));
  const auto append_text = std::bind_front(&SamEncoder::AppendText, &encoder);
  FF_RETURN_IF_ERROR(task_text.has_value() ? append_text(*task_text)
                                           : ReadStandardInput(append_text));
  return encoder.FinishText();
}

absl::Status WriteStandardOutput(const EncodingRequest& request,
                                 const std::function<absl::Status(BGZF*)>& write_content) {
  const char* mode = request.precedes_conversion() ? "w0" : "w";
  if (request.format() == EncodingRequest::TEXT) mode = "wu";
  std::unique_ptr<BGZF, decltype(&bgzf_close)> output(bgzf_dopen(dup(STDOUT_FILENO), mode),
                                                      bgzf_close);
  const int thread_count =
      std::min(static_cast<int>(GetUsableCoreCount()), kMaxCompressionThreadCount);
  if (output == nullptr || (!request.precedes_conversion() &&
                            bgzf_mt(output.get(), thread_count, kBlocksPerThread) != 0)) {
    return MakeErrnoError("cannot start a BGZF writer with %d threads", thread_count);
  }
  FF_RETURN_IF_ERROR(write_content(output.get()));
  return bgzf_close(output.release()) == 0 ? absl::OkStatus() : MakeErrnoError("bgzf_close failed");
}

absl::Status WriteSummary(const proto::EncodingSummary& summary) {
  return summary.SerializeToFileDescriptor(kSummaryFd) ? absl::OkStatus()
                                                       : MakeErrnoError("cannot write the summary");
}

absl::Status MergeRange(const EncodingRequest& request) {
  RangeMerger merger;
  if (request.format() == EncodingRequest::TEXT) {
    FF_RETURN_IF_ERROR(merger.SetSamHeader(request.sam_header()));
  }
  FF_RETURN_IF_ERROR(WriteStandardOutput(
      request, std::bind_front(&RangeMerger::MergeSlices, &merger, STDIN_FILENO)));
  proto::EncodingSummary summary;
  FF_ASSIGN_OR_RETURN(*summary.mutable_range(), merger.SummarizeRange(STDOUT_FILENO));
  merger.GetStatistics().WriteSummary(request, summary);
  return WriteSummary(summary);
}

absl::Status EncodeTaskOutput() {
  EncodingRequest request;
  if (!request.ParseFromFileDescriptor(kEncodingRequestFd)) {
    return absl::InvalidArgumentError(
        absl::StrCat("descriptor ", kEncodingRequestFd, " has no request of `flockfork map`"));
  }
  if (request.fastq_mates() != EncodingRequest::NO_MATES)
    return ConvertBamToFastq(request.fastq_mates());
  if (request.prints_read_groups()) return PrintReadGroups();
  if (request.sort_step() == EncodingRequest::MERGE) return MergeRange(request);
  if (request.sort_step() == EncodingRequest::INDEX) return BuildIndex();
  if (request.cram_step() != EncodingRequest::NO_CRAM_STEP) {
    FF_ASSIGN_OR_RETURN(const proto::EncodingSummary summary, RunCramStep(request));
    return WriteSummary(summary);
  }

  SetMinFreeDiskBytes(request.min_free_disk_bytes());
  const auto run_writer = request.sort_step() == EncodingRequest::WRITE_RUNS
                              ? std::make_unique<RunWriter>(request.marks_duplicates())
                              : nullptr;
  proto::EncodingSummary summary;
  const auto write_content = [&](BGZF* output) -> absl::Status {
    FF_ASSIGN_OR_RETURN(
        summary, EncodeProgramOutput(request, request.parent_output(), run_writer.get(), output));
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(WriteStandardOutput(request, write_content));
  if (run_writer != nullptr) FF_RETURN_IF_ERROR(run_writer->FinishRuns(summary));
  return WriteSummary(summary);
}

}  // namespace
}  // namespace flockfork

int main() {
  hts_set_log_level(HTS_LOG_ERROR);
  const absl::Status status = flockfork::EncodeTaskOutput();
  if (!status.ok()) std::cerr << status.message() << '\n';
  if (absl::IsUnavailable(status)) return EX_UNAVAILABLE;
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
