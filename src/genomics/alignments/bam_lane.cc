#include "genomics/alignments/bam_lane.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <future>
#include <set>

#include "base/pipe.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/spool_file.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/encoding_request.h"
#include "genomics/lanes/stored_lane.h"
#include "genomics/lanes/stream_lane.h"
#include "genomics/reads/range_decoder.h"
#include "storage/location.h"

namespace flockfork {
namespace {

// The last container of CRAM 2.1.
constexpr std::string_view kCram2EndMarker("\xe0\x45\x4f\x46\0\0\0\0\1\0\0\1\0\6\6\1\0\1\0\1\0",
                                           21);
constexpr size_t kMaxEndMarkerBytes = kCramEndMarker.size();

absl::Status CheckEndMarker(std::string_view first_bytes, std::string_view last_bytes) {
  const bool is_cram = first_bytes.starts_with("CRAM");
  if (is_cram ? last_bytes.ends_with(kCramEndMarker) || last_bytes.ends_with(kCram2EndMarker)
              : last_bytes.ends_with(kBgzfEndMarker)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("the %s file is truncated: it has no end marker", is_cram ? "CRAM" : "BAM"));
}

// Succeeds for a stream.
absl::Status CheckStoredEndMarker(const LaneFile& lane) {
  const uint64_t size = lane.GetSize().value_or(0);
  if (size < kMaxEndMarkerBytes) return absl::OkStatus();
  std::string first_bytes(kMaxEndMarkerBytes, '\0');
  std::string last_bytes = first_bytes;
  FF_RETURN_IF_ERROR(lane.ReadRange(0, first_bytes).status());
  FF_RETURN_IF_ERROR(lane.ReadRange(size - last_bytes.size(), last_bytes).status());
  return CheckEndMarker(first_bytes, last_bytes);
}

class EmptyLane : public LaneFile {
 public:
  using LaneFile::LaneFile;

  std::optional<uint64_t> GetSize() const override { return std::nullopt; }

 private:
  absl::StatusOr<size_t> ReadBytes(std::span<char>, const std::stop_token&) override { return 0; }
};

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
    if (status_.ok() && !output_.has_value()) status_ = StartEncoder();
    FF_RETURN_IF_ERROR(status_);
    FF_ASSIGN_OR_RETURN(const size_t byte_count, output_->ReadBytes(buffer, stop_token));
    if (byte_count == 0 && send_status_.valid()) {
      status_.Update(bam_lane_->CheckUnchanged());
      status_.Update(send_status_.get());
      status_.Update(encoder_.WaitForExit());
    }
    FF_RETURN_IF_ERROR(status_);
    return byte_count;
  }

  absl::Status StartEncoder() {
    FF_RETURN_IF_ERROR(CheckStoredEndMarker(*bam_lane_));
    // Unlike a pipe, a socket needs no handling of SIGPIPE.
    FF_ASSIGN_OR_RETURN(SocketPair input, CreateSocketPair(SOCK_STREAM));
    FF_ASSIGN_OR_RETURN(Pipe output, CreatePipe());
    FF_RETURN_IF_ERROR(
        encoder_.StartEncoder(request_, std::move(input.remote), output.write_end.Get()));
    encoder_.CloseInput();
    output_.emplace(GetPath(), std::move(output.read_end));
    send_status_ = std::async(std::launch::async, &BamLane::SendBam, this, std::move(input.local));
    return absl::OkStatus();
  }

  absl::Status SendBam(UniqueFd socket) {
    std::string first_bytes;
    std::string last_bytes;
    while (true) {
      FF_ASSIGN_OR_RETURN(const SharedBytes chunk, bam_lane_->ReadChunk({}));
      const size_t size = chunk.bytes.size();
      if (size == 0) return CheckEndMarker(first_bytes, last_bytes);
      if (first_bytes.empty()) first_bytes = chunk.bytes.substr(0, 4);
      if (size >= kMaxEndMarkerBytes) last_bytes.clear();
      last_bytes += chunk.bytes.substr(size - std::min(size, kMaxEndMarkerBytes));
      // The encoder has exited, and its status has the cause.
      if (SendAll(socket.Get(), chunk.bytes.data(), size) != 0) return absl::OkStatus();
    }
  }

  const std::unique_ptr<LaneFile> bam_lane_;
  const EncodingRequest request_;
  std::future<absl::Status> send_status_;  // Its destructor waits, so encoder_ is killed earlier.
  EncoderProcess encoder_;
  std::optional<StreamLane> output_;
  absl::Status status_;
};

MateSelection SelectMates(const std::vector<LaneFiles>& lanes_by_input, size_t input_index,
                          size_t lane_index) {
  if (lanes_by_input.size() == 1 || input_index > 1 ||
      lane_index >= lanes_by_input[1 - input_index].size()) {
    return EncodingRequest::ALL_MATES;
  }
  const std::string& first_path = lanes_by_input[0][lane_index]->GetPath();
  const std::string& second_path = lanes_by_input[1][lane_index]->GetPath();
  std::error_code error;
  if (first_path != second_path && !std::filesystem::equivalent(first_path, second_path, error)) {
    return EncodingRequest::MATES_OF_ONE_KIND;
  }
  return input_index == 0 ? EncodingRequest::FIRST_MATES : EncodingRequest::SECOND_MATES;
}

bool IsBamLane(const LaneFile& lane) {
  const absl::StatusOr<std::unique_ptr<LaneFile>> copy = lane.ReopenLane();
  if (!copy.ok()) return false;
  SharedBytes chunk = (*copy)->ReadChunk({}).value_or(SharedBytes());
  if (chunk.bytes.starts_with("CRAM")) return true;
  if (!chunk.bytes.starts_with(kBgzfEndMarker.substr(0, 4))) return false;
  RangeDecoder decoder([&chunk](uint64_t) { return std::exchange(chunk, {}); }, /*is_gzip=*/true,
                       {});
  return decoder.ReadText().value_or("").starts_with("BAM\1");
}

absl::StatusOr<std::string> DescribeLane(const LaneFile& lane, const std::string& reference_path) {
  EncodingRequest request;
  request.set_describes_lane(true);
  request.set_input_reference_path(reference_path);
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

// Fails if the job needs the lane's own order.
absl::Status CheckCanCollate(size_t input_count, MateSelection mates) {
  const bool supplies_both_inputs = input_count == 2 && (mates == EncodingRequest::FIRST_MATES ||
                                                         mates == EncodingRequest::SECOND_MATES);
  if (input_count > 1 && !supplies_both_inputs) {
    return absl::InvalidArgumentError(
        "the file is sorted by coordinate, so its reads cannot be paired with those of another "
        "file by position; merge the mates into one file, and give only that");
  }
  return absl::OkStatus();
}

// Returns `lane`, or a copy on this host if the hosts cannot read ranges of it.
absl::StatusOr<std::unique_ptr<LaneFile>> ProvideRanges(std::unique_ptr<LaneFile> lane,
                                                        JobStorage& storage) {
  if (lane->HasRanges()) return lane;
  const std::string context = "cannot copy " + lane->GetPath() + " to this host's data directory";
  const absl::StatusOr<JobFile> file = storage.GetLease().GetClient().CreateFile();
  FF_RETURN_IF_ERROR(AddContext(file.status(), context));
  SetMinFreeDiskBytes(file->min_free_disk_bytes);
  uint64_t size_bytes = 0;
  while (true) {
    FF_ASSIGN_OR_RETURN(const SharedBytes chunk, lane->ReadChunk({}));
    if (chunk.bytes.empty()) break;
    FF_RETURN_IF_ERROR(AddContext(WriteToSpoolFile(file->fd.Get(), chunk.bytes), context));
    size_bytes += chunk.bytes.size();
  }
  FF_RETURN_IF_ERROR(AddContext(lane->CheckUnchanged(), lane->GetPath()));
  lane = OpenStoredLane(MakeJobFileLocation(lane->GetPath(), file->name, size_bytes),
                        std::bind_front(&JobStorage::GetAccess, &storage));
  FF_RETURN_IF_ERROR(AddContext(CheckStoredEndMarker(*lane), lane->GetPath()));
  return lane;
}

}  // namespace

bool IsBamFile(const std::string& path) {
  const auto lane = OpenRegularLane(path, /*detects_mapped_writes=*/false);
  return lane.ok() && IsBamLane(**lane);
}

absl::StatusOr<BamInputs> ConvertBamLanes(std::vector<LaneFiles>& lanes_by_input,
                                          JobStorage& storage, const std::string& reference_path) {
  BamInputs inputs{.reference_path = reference_path};
  std::set<std::string> known_lines;
  for (size_t input_index = 0; input_index < lanes_by_input.size(); ++input_index) {
    for (size_t lane_index = 0; lane_index < lanes_by_input[input_index].size(); ++lane_index) {
      std::unique_ptr<LaneFile>& lane = lanes_by_input[input_index][lane_index];
      if (!IsBamLane(*lane)) continue;
      inputs.has_bam_lane = true;
      const absl::StatusOr<std::string> text = DescribeLane(*lane, reference_path);
      FF_RETURN_IF_ERROR(AddContext(text.status(), lane->GetPath()));
      const std::vector<std::string> lines = absl::StrSplit(*text, '\n');
      for (const std::string& line : lines) {
        if (line.starts_with("@RG") && known_lines.insert(line).second)
          inputs.read_group_lines.push_back(line);
      }
      const MateSelection mates = SelectMates(lanes_by_input, input_index, lane_index);
      const absl::Status status = CheckCanCollate(lanes_by_input.size(), mates);
      if (std::ranges::count(lines, kCoordinateOrderLine) > 0) {
        FF_RETURN_IF_ERROR(AddContext(status, lane->GetPath()));
      }
      if (status.ok() && std::ranges::count(lines, kNeedsCollationLine) > 0) {
        auto file = std::exchange(lane, std::make_unique<EmptyLane>(lane->GetPath()));
        if (inputs.collated_lanes.contains(lane_index)) continue;  // It supplies both inputs.
        FF_ASSIGN_OR_RETURN(inputs.collated_lanes[lane_index],
                            ProvideRanges(std::move(file), storage));
      } else {
        lane = ConvertBamLane(std::move(lane), mates);
      }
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
