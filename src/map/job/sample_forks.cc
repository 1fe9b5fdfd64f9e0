#include "map/job/sample_forks.h"

#include "map/clone_watcher.h"

namespace flockfork {
namespace {

constexpr size_t kMaxOutputBytes = size_t{1} << 30;

}  // namespace

absl::StatusOr<std::vector<std::string>> SampleForks::RunSamples(
    std::span<const InputTexts> samples) const {
  std::vector<std::string> outputs;
  while (!samples.empty()) {
    const size_t clone_count = std::min<size_t>(samples.size(), options_.clone_count);
    const absl::Status status = RunFork(samples.first(clone_count), outputs);
    RemoveLatestFork();
    FF_RETURN_IF_ERROR(status);
    samples = samples.subspan(clone_count);
  }
  return outputs;
}

void SampleForks::RemoveLatestFork() const {
  const std::string fork_id = GetLatestForkId();
  if (fork_id.empty()) return;
  client_.RemoveFork(fork_id).IgnoreError();  // After a failure, `flockfork forks` lists the fork.
  state_.UpdateProgress([](JobProgress& progress) { progress.sample_fork_id.clear(); });
}

std::string SampleForks::GetLatestForkId() const {
  return state_.ReadProgress([](const JobProgress& progress) { return progress.sample_fork_id; });
}

absl::Status SampleForks::RunFork(std::span<const InputTexts> samples,
                                  std::vector<std::string>& outputs) const {
  FF_RETURN_IF_ERROR(server_.ForkParent(samples, options_.fork_timeout_ms));
  const std::string fork_id = GetLatestForkId();
  const auto check_members = std::bind_front(CheckMembers, client_);
  FF_RETURN_IF_ERROR(client_.WaitForFork(fork_id, TimePoint::max(), check_members).status());
  for (uint32_t clone_id = 1; clone_id <= samples.size(); ++clone_id) {
    std::string& output = outputs.emplace_back();
    const auto append = [&output](std::span<const std::byte> bytes) {
      output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      if (output.size() <= kMaxOutputBytes) return absl::OkStatus();
      return absl::OutOfRangeError(absl::StrFormat(
          "the program wrote more than %d MiB for a sample of the input, which is too much for the "
          "check that --allow-split-dependence skips",
          kMaxOutputBytes >> 20));
    };
    FF_RETURN_IF_ERROR(client_.ReadResult(fork_id, clone_id, append));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
