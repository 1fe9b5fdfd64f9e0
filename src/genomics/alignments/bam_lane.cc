#include "genomics/alignments/bam_lane.h"

#include <absl/strings/str_split.h>

#include <filesystem>
#include <future>
#include <set>

#include "base/pipe.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/lanes/lane_paths.h"
#include "genomics/lanes/stored_lane.h"
#include "genomics/lanes/stream_lane.h"
#include "genomics/reads/range_decoder.h"
#include "storage/url_identity.h"

namespace flockfork {
namespace {

constexpr std::string_view kEndMarker(
    "\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0"
    "\0\0\0\0\0\0\0\0",
    28);

absl::Status CheckEndMarker(std::string_view last_bytes) {
  if (last_bytes.ends_with(kEndMarker)) return absl::OkStatus();
  return absl::FailedPreconditionError("the BAM file is truncated: it has no end marker");
}

// What flockfork-encode writes for a BAM lane.
class BamLane : public LaneFile {
 public:
  BamLane(std::unique_ptr<LaneFile> bam_lane, EncodingRequest request)
      : LaneFile(bam_lane->GetPath()),
        bam_lane_(std::move(bam_lane)),
        request_(std::move(request)) {
    SetLocation(bam_lane_->GetLocation());
  }

  std::optional<uint64_t> GetSize() const override { return std::nullopt; }
  uint32_t GetBamMates() const override { return request_.fastq_mates(); }
  absl::Status CheckUnchanged() const override { return bam_lane_->CheckUnchanged(); }

 private:
  absl::StatusOr<size_t> ReadBytes(std::span<char> buffer,
                                   const std::stop_token& stop_token) override {
    // The first read starts the encoder, so that later lanes hold no process.
    if (status_.ok() && !output_.has_value() && !has_ended_) status_ = StartEncoder();
    FF_RETURN_IF_ERROR(status_);
    if (has_ended_) return 0;
    FF_ASSIGN_OR_RETURN(const size_t byte_count, output_->ReadBytes(buffer, stop_token));
    if (byte_count == 0) {
      status_.Update(bam_lane_->CheckUnchanged());
      status_.Update(send_status_.get());
      status_.Update(encoder_->WaitForExit());
      // The lane lasts until the end of the job, which can have thousands of them.
      has_ended_ = true;
      output_.reset();
      encoder_.reset();
    }
    FF_RETURN_IF_ERROR(status_);
    return byte_count;
  }

  absl::Status StartEncoder() {
    if (const uint64_t size = bam_lane_->GetSize().value_or(0); size >= kEndMarker.size()) {
      std::string last_bytes(kEndMarker.size(), '\0');
      FF_RETURN_IF_ERROR(bam_lane_->ReadRange(size - last_bytes.size(), last_bytes).status());
      FF_RETURN_IF_ERROR(CheckEndMarker(last_bytes));
    }
    // Unlike a pipe, a socket needs no handling of SIGPIPE.
    FF_ASSIGN_OR_RETURN(SocketPair input, CreateSocketPair(SOCK_STREAM));
    FF_ASSIGN_OR_RETURN(Pipe output, CreatePipe());
    FF_RETURN_IF_ERROR(
        encoder_.emplace().StartEncoder(request_, std::move(input.remote), output.write_end.Get()));
    encoder_->CloseInput();
    output_.emplace(GetPath(), std::move(output.read_end));
    send_status_ = std::async(std::launch::async, &BamLane::SendBam, this, std::move(input.local));
    return absl::OkStatus();
  }

  absl::Status SendBam(UniqueFd socket) {
    std::string last_bytes;
    while (true) {
      FF_ASSIGN_OR_RETURN(const SharedBytes chunk, bam_lane_->ReadChunk({}));
      const size_t size = chunk.bytes.size();
      if (size == 0) return CheckEndMarker(last_bytes);
      if (size >= kEndMarker.size()) last_bytes.clear();
      last_bytes += chunk.bytes.substr(size - std::min(size, kEndMarker.size()));
      // The encoder has exited, and its status has the cause.
      if (SendAll(socket.Get(), chunk.bytes.data(), size) != 0) return absl::OkStatus();
    }
  }

  const std::unique_ptr<LaneFile> bam_lane_;
  const EncodingRequest request_;
  std::future<absl::Status> send_status_;  // Its destructor waits, so encoder_ is killed earlier.
  std::optional<EncoderProcess> encoder_;
  std::optional<StreamLane> output_;
  absl::Status status_;
  bool has_ended_ = false;
};

using LaneNames = std::vector<std::vector<std::string>>;  // By input.

// URLs with tokens of an unknown kind can name one object.
bool HasSameEntity(const proto::Location& first, const proto::Location& second) {
  return !first.etag().empty() && first.etag() == second.etag() && first.name() == second.name() &&
         first.size_bytes() == second.size_bytes();
}

MateSelection SelectMates(const std::vector<LaneFiles>& lanes, const LaneNames& names,
                          size_t input_index, size_t lane_index) {
  if (names.size() == 1 || lane_index >= names[1 - input_index].size()) {
    return EncodingRequest::ALL_MATES;
  }
  const std::string& first_name = names[0][lane_index];
  const std::string& second_name = names[1][lane_index];
  std::error_code error;
  if (RemoveUrlSignature(first_name) != RemoveUrlSignature(second_name) &&
      !HasSameEntity(lanes[0][lane_index]->GetLocation(), lanes[1][lane_index]->GetLocation()) &&
      !std::filesystem::equivalent(first_name, second_name, error)) {
    return EncodingRequest::MATES_OF_ONE_KIND;
  }
  return input_index == 0 ? EncodingRequest::FIRST_MATES : EncodingRequest::SECOND_MATES;
}

bool IsBamLane(const LaneFile& lane) {
  const absl::StatusOr<std::unique_ptr<LaneFile>> copy = lane.ReopenLane();
  if (!copy.ok()) return false;
  SharedBytes chunk = (*copy)->ReadChunk({}).value_or(SharedBytes());
  if (!chunk.bytes.starts_with(kEndMarker.substr(0, 4))) return false;
  RangeDecoder decoder([&chunk](uint64_t) { return std::exchange(chunk, {}); }, /*is_gzip=*/true,
                       {});
  return decoder.ReadText().value_or("").starts_with("BAM\1");
}

absl::StatusOr<std::string> ReadReadGroupLines(const LaneFile& lane) {
  EncodingRequest request;
  request.set_prints_read_groups(true);
  FF_ASSIGN_OR_RETURN(std::unique_ptr<LaneFile> copy, lane.ReopenLane());
  BamLane lines(std::move(copy), request);
  for (std::string text;;) {
    FF_ASSIGN_OR_RETURN(const SharedBytes chunk, lines.ReadChunk({}));
    if (chunk.bytes.empty()) return text;
    text += chunk.bytes;
  }
}

std::unique_ptr<LaneFile> ConvertBamLane(std::unique_ptr<LaneFile> lane, MateSelection mates) {
  EncodingRequest request;
  request.set_fastq_mates(mates);
  return std::make_unique<BamLane>(std::move(lane), request);
}

}  // namespace

bool IsBamFile(const std::string& path) {
  const auto lane = OpenRegularLane(path, /*detects_mapped_writes=*/false);
  return lane.ok() && IsBamLane(**lane);
}

absl::StatusOr<BamInputs> ConvertBamLanes(std::vector<LaneFiles>& lanes_by_input,
                                          std::span<const std::string> input_values) {
  LaneNames names;
  std::ranges::transform(input_values, std::back_inserter(names), SplitLanePaths);
  BamInputs inputs;
  std::set<std::string> known_lines;
  for (size_t input_index = 0; input_index < lanes_by_input.size(); ++input_index) {
    for (size_t lane_index = 0; lane_index < lanes_by_input[input_index].size(); ++lane_index) {
      std::unique_ptr<LaneFile>& lane = lanes_by_input[input_index][lane_index];
      if (!IsBamLane(*lane)) continue;
      inputs.has_bam_lane = true;
      const absl::StatusOr<std::string> text = ReadReadGroupLines(*lane);
      FF_RETURN_IF_ERROR(AddContext(text.status(), lane->GetPath()));
      for (const absl::string_view line : absl::StrSplit(*text, '\n', absl::SkipEmpty())) {
        if (known_lines.emplace(line).second) inputs.read_group_lines.emplace_back(line);
      }
      const MateSelection mates = SelectMates(lanes_by_input, names, input_index, lane_index);
      lane = ConvertBamLane(std::move(lane), mates);
    }
  }
  return inputs;
}

std::unique_ptr<LaneFile> OpenSequentialLane(const proto::Location& location, uint32_t bam_mates,
                                             const StorageAccess& access) {
  std::unique_ptr<LaneFile> lane = OpenStoredLane(location, [access] { return access; });
  if (bam_mates == EncodingRequest::NO_MATES) return lane;
  return ConvertBamLane(std::move(lane), static_cast<MateSelection>(bam_mates));
}

}  // namespace flockfork
