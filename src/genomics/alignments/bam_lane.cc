#include "genomics/alignments/bam_lane.h"

#include <fcntl.h>

#include <array>
#include <filesystem>

#include "base/pipe.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/lanes/stream_lane.h"
#include "genomics/reads/lane_decoder.h"

namespace flockfork {
namespace {

class BamLane : public StreamLane {
 public:
  BamLane(std::unique_ptr<LaneFile> bam_lane, UniqueFd file, Pipe pipe, EncodingRequest request)
      : StreamLane(bam_lane->GetPath(), std::move(pipe.read_end)),
        bam_lane_(std::move(bam_lane)),
        file_(std::move(file)),
        write_end_(std::move(pipe.write_end)),
        request_(std::move(request)) {}

 private:
  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer,
                                   const std::stop_token& stop_token) override {
    // The first read starts the encoder, so that later lanes hold no process.
    if (const UniqueFd write_end = std::move(write_end_); write_end.IsValid()) {
      FF_RETURN_IF_ERROR(bam_lane_->CheckUnchanged());
      FF_RETURN_IF_ERROR(encoder_.StartEncoder(request_, std::move(file_), write_end.Get()));
    }
    FF_ASSIGN_OR_RETURN(const size_t byte_count, StreamLane::ReadBytes(buffer, stop_token));
    if (byte_count == 0) {
      exit_status_.Update(bam_lane_->CheckUnchanged());
      exit_status_.Update(encoder_.WaitForExit());
    }
    FF_RETURN_IF_ERROR(exit_status_);
    return byte_count;
  }

  const std::unique_ptr<LaneFile> bam_lane_;
  UniqueFd file_;
  UniqueFd write_end_;
  const EncodingRequest request_;
  EncoderProcess encoder_;
  absl::Status exit_status_;
};

MateSelection SelectMates(const std::vector<LaneFiles>& lanes_by_input, size_t input_index,
                          size_t lane_index) {
  if (lanes_by_input.size() == 1 || lane_index >= lanes_by_input[1 - input_index].size()) {
    return EncodingRequest::ALL_MATES;
  }
  std::error_code error;
  if (!std::filesystem::equivalent(lanes_by_input[0][lane_index]->GetPath(),
                                   lanes_by_input[1][lane_index]->GetPath(), error)) {
    return EncodingRequest::MATES_OF_ONE_KIND;
  }
  return input_index == 0 ? EncodingRequest::FIRST_MATES : EncodingRequest::SECOND_MATES;
}

}  // namespace

bool IsBamFile(const std::string& path) {
  constexpr std::array kBgzfMagic{'\x1f', '\x8b', '\x08', '\x04'};
  std::array<char, kBgzfMagic.size()> magic{};
  const absl::StatusOr<std::unique_ptr<LaneFile>> lane =
      OpenRegularLane(path, /*detects_mapped_writes=*/false);
  return lane.ok() && (*lane)->ReadRange(0, magic).ok() && magic == kBgzfMagic &&
         LaneDecoder(**lane).ReadText().value_or("").starts_with("BAM\1");
}

absl::Status ConvertBamLanes(std::vector<LaneFiles>& lanes_by_input) {
  for (size_t input_index = 0; input_index < lanes_by_input.size(); ++input_index) {
    for (size_t lane_index = 0; lane_index < lanes_by_input[input_index].size(); ++lane_index) {
      std::unique_ptr<LaneFile>& lane = lanes_by_input[input_index][lane_index];
      if (!lane->GetSize().has_value() || !IsBamFile(lane->GetPath())) continue;
      UniqueFd file(open(lane->GetPath().c_str(), O_RDONLY | O_CLOEXEC));
      if (!file.IsValid()) return MakeErrnoError("cannot open input %s", lane->GetPath());
      FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
      EncodingRequest request;
      request.set_fastq_mates(SelectMates(lanes_by_input, input_index, lane_index));
      lane = std::make_unique<BamLane>(std::move(lane), std::move(file), std::move(pipe), request);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
