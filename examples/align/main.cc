// Loads a minimap2 index once, forks, and aligns slices of the reads as tasks on the clones.
#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/machine.h"
#include "base/time.h"
#include "forked_job.h"
#include "seeded_random.h"

namespace flockfork::align {
namespace {

struct Options {
  std::string reference_path;
  std::string reads_path;
  std::string output_path;
  uint64_t simulated_read_count = 0;
  uint64_t seed = 1;
  uint64_t other_memory_mib = 0;
  uint32_t verified_slice_count = 0;
  int thread_count = 1;
  ff_fork_options fork{};
};

// Stands for the rest of a large application: resident in the parent, and unused by the clones.
std::vector<uint64_t> AllocateOtherMemory(uint64_t size_mib) {
  std::vector<uint64_t> words((size_mib << 20) / sizeof(uint64_t));
  SeededRandom random(size_mib);
  for (uint64_t& word : words) word = random.GenerateBits();
  return words;
}

absl::StatusOr<JobOutcome> AlignReads(const Options& options, const SliceAligner& aligner,
                                      std::ostream& sam_output) {
  if (options.fork.clone_count > 0) return AlignOnClones(aligner, options.fork, sam_output);
  const Alignments alignments = aligner.AlignSlice({0, aligner.reads.read_count});
  sam_output << alignments.sam_records;
  return JobOutcome{.slices = {{0, aligner.reads.read_count}}, .slice_totals = {alignments.totals}};
}

// Checks that each slice has its read count, and aligns `verified_slice_count` of them again here.
absl::Status VerifySlices(const SliceAligner& aligner, const JobOutcome& outcome,
                          uint32_t verified_slice_count) {
  const SliceAligner local_aligner{aligner.reference, aligner.reads,
                                   static_cast<int>(GetUsableCoreCount())};
  for (size_t index = 0; index < outcome.slice_totals.size(); ++index) {
    const AlignmentTotals& totals = outcome.slice_totals[index];
    const Slice slice = outcome.slices[index];
    if (totals.read_count != slice.end - slice.begin ||
        (index < verified_slice_count && totals != local_aligner.AlignSlice(slice).totals)) {
      return absl::DataLossError(absl::StrCat("the output of task ", index, " is wrong"));
    }
  }
  return absl::OkStatus();
}

absl::Status WriteSamFile(const std::string& path, const std::string& header,
                          std::string_view records) {
  std::ofstream file(path);
  if (file << header << records << std::flush) return absl::OkStatus();
  return MakeErrnoError("cannot write %s", path);
}

void PrintSummary(const Options& options, const JobOutcome& outcome, Duration elapsed) {
  AlignmentTotals totals;
  for (const AlignmentTotals& slice_totals : outcome.slice_totals) totals += slice_totals;
  nlohmann::ordered_json summary = {
      {"fork_id", outcome.fork_id},
      {"slice_count", outcome.slice_totals.size()},
      {"verified_slice_count",
       std::min<size_t>(options.verified_slice_count, outcome.slice_totals.size())},
      {"start_seconds", outcome.start_seconds},
      {"total_seconds", std::chrono::duration<double>(elapsed).count()},
      {"read_count", totals.read_count},
      {"mapped_count", totals.mapped_count},
      {"digest", absl::StrFormat("%016x", totals.digest)}};
  if (options.reads_path.empty() && totals.read_count > 0) {
    summary["accuracy"] =
        static_cast<double>(totals.correct_count) / static_cast<double>(totals.read_count);
  }
  std::cout << summary.dump(/*indent=*/2) << '\n';
}

absl::Status RunJob(const Options& options) {
  FF_ASSIGN_OR_RETURN(
      const ReferenceIndex reference,
      ReferenceIndex::Load(options.reference_path, static_cast<int>(GetUsableCoreCount())));
  FF_ASSIGN_OR_RETURN(const ReadSource reads,
                      options.reads_path.empty()
                          ? SimulateReads(reference, options.simulated_read_count, options.seed)
                          : LoadReads(options.reads_path));
  const std::vector<uint64_t> other_memory = AllocateOtherMemory(options.other_memory_mib);
  const SliceAligner aligner{reference, reads, options.thread_count,
                             /*keep_sam_records=*/!options.output_path.empty()};

  // The file is opened after the job: a fork refuses a process that has a file open for writing.
  std::ostringstream sam_records;
  const TimePoint start_time = Clock::now();
  FF_ASSIGN_OR_RETURN(const JobOutcome outcome, AlignReads(options, aligner, sam_records));
  const Duration elapsed = Clock::now() - start_time;
  FF_RETURN_IF_ERROR(VerifySlices(aligner, outcome, options.verified_slice_count));
  if (!options.output_path.empty()) {
    FF_RETURN_IF_ERROR(
        WriteSamFile(options.output_path, reference.FormatSamHeader(), sam_records.view()));
  }
  PrintSummary(options, outcome, elapsed);
  return absl::OkStatus();
}

}  // namespace
}  // namespace flockfork::align

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  flockfork::align::Options options;
  CLI::App app("Aligns single-end reads with minimap2 on clones, and prints a summary as JSON.");
  app.add_option("--reference", options.reference_path, "FASTA file or minimap2 index")->required();
  app.add_option("--clones", options.fork.clone_count, "0 aligns in this process")->required();
  CLI::Option_group& input = *app.add_option_group("input");
  input.add_option("--reads", options.reads_path, "FASTQ or FASTA file, plain or gzipped");
  input.add_option("--simulate", options.simulated_read_count, "Number of reads to simulate");
  input.require_option(1);
  app.add_option("--seed", options.seed, "Seed of the simulated reads");
  app.add_option("--output", options.output_path, "SAM file; it is assembled in memory");
  app.add_option("--threads", options.thread_count, "Threads per clone")->check(CLI::Range(1, 256));
  app.add_option("--verify", options.verified_slice_count, "Slices that the parent aligns again");
  app.add_option("--other-memory-mib", options.other_memory_mib, "Enlarges the parent");
  app.add_option("--timeout-ms", options.fork.timeout_ms, "Timeout of ff_fork");
  CLI11_PARSE(app, argument_count, arguments);

  const absl::Status status = flockfork::align::RunJob(options);
  if (!status.ok()) std::cerr << "align: " << status.message() << '\n';
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
