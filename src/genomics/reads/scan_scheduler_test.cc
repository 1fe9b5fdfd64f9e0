// Compares the cuts of concurrent scans with those of one sequential reader.

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "genomics/lanes/lane_paths.h"
#include "genomics/reads/cut_selector.h"
#include "genomics/reads/lane_decoder.h"
#include "genomics/reads/testing/test_cutter.h"
#include "genomics/reads/testing/test_input.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

using test_input::CompressMember;
using test_input::GenerateFastq;
using testing::HasSubstr;

constexpr ScanSizes kSmallRanges{64 << 10, 64 << 10, /*local_bytes=*/0};

struct ReferenceRecord {
  std::string name;
  RecordSize size;
  bool starts_lane = false;
};

struct ReferenceInput {
  std::string text;
  std::vector<ReferenceRecord> records;
};

absl::StatusOr<ReferenceInput> ReadSequentially(const std::string& input) {
  ReferenceInput result;
  for (const std::string& path : SplitLanePaths(input)) {
    FF_ASSIGN_OR_RETURN(const auto lane, OpenRegularLane(path, /*detects_mapped_writes=*/false));
    LaneDecoder decoder(*lane);
    for (RecordParser parser(path, decoder);;) {
      FF_ASSIGN_OR_RETURN(const bool has_record, parser.FindRecord());
      if (!has_record) break;
      const std::string name(parser.GetTemplateName());
      FF_RETURN_IF_ERROR(parser.ReadRecord(&result.text));
      result.records.push_back({name, parser.GetLastRecordSize(), parser.GetRecordIndex() == 1});
    }
  }
  return result;
}

std::vector<uint64_t> CutSequentially(std::span<const ReferenceInput> inputs,
                                      const CutOptions& options) {
  const std::vector<ReferenceRecord>& records = inputs[0].records;
  std::vector<uint64_t> record_counts = {0};
  CutSelector selector(0, options.batch_base_count);
  for (size_t index = 0; index < records.size(); ++index) {
    if ((options.cuts_at_lane_ends && records[index].starts_lane && index > 0) ||
        (selector.HasReachedTarget() &&
         selector.ShouldCutBefore(index, records[index].name == records[index - 1].name))) {
      selector = CutSelector(record_counts.size(), options.batch_base_count);
      record_counts.push_back(0);
    }
    for (const ReferenceInput& input : inputs) {
      selector.AddRead(input.records[index].size, input.text.starts_with('>'));
    }
    selector.FinishRecords();
    ++record_counts.back();
  }
  return record_counts;
}

class RandomInputTest : public CutterTest, public testing::WithParamInterface<int> {
 protected:
  bool DrawChance(unsigned denominator) { return random_() % denominator == 0; }

  std::string DrawLines(size_t size, std::string_view alphabet, size_t line_bytes) {
    std::string text;
    for (size_t index = 1; index <= size; ++index) {
      text += alphabet[random_() % alphabet.size()];
      if (index % line_bytes == 0 && index < size) text += '\n';
    }
    return text + "\n";
  }

  // Wrapped quality values imitate the lines of records.
  std::string DrawRecord(const std::string& name, size_t line_bytes) {
    const size_t base_count = DrawChance(1500) ? random_() % 300'000 : random_() % 150;
    std::string text =
        absl::StrCat(is_fasta_ ? ">" : "@", name, DrawChance(2) ? " \xc3\xa9\n" : "\n",
                     DrawLines(base_count, "ACGT", line_bytes));
    return is_fasta_ ? text : text + "+\n" + DrawLines(base_count, "@+>I", line_bytes);
  }

  std::string CompressInRandomForm(const std::string& text) {
    switch (random_() % 9) {
      case 0:
      case 1:
        return text;
      case 2:
        return test_input::CompressMembers(text, 500 + random_() % 300'000);
      case 3:
        return test_input::CompressBgzf(text, /*has_end_marker=*/!DrawChance(3));
      case 4:
        return test_input::CompressWithFilter("zstd", text);
      case 5:
        return CompressMember(text, {}, {.level = DrawChance(2) ? 0 : 1, .strategy = Z_FIXED});
      case 6:
        return CompressMember(text, {}, {.flush_interval_bytes = 200 + random_() % 100'000});
      default:
        return CompressMember(text, {}, {.level = DrawChance(2) ? 1 : 4});
    }
  }

  std::string CreateLane(std::string text, bool is_damaged) {
    if (DrawChance(4)) absl::StrReplaceAll({{"\n@r", "\n\n@r"}, {"\n>r", "\n \n>r"}}, &text);
    if (DrawChance(4) && !text.empty()) text.pop_back();
    if (DrawChance(4)) absl::StrReplaceAll({{"\n", "\r\n"}}, &text);
    if (DrawChance(4)) text.insert(0, "\xef\xbb\xbf");
    std::string bytes = CompressInRandomForm(text);
    if (is_damaged && !bytes.empty()) {
      const size_t offset = random_() % bytes.size();
      bytes[offset] = static_cast<char>(DrawChance(2) ? '\n' : bytes[offset] ^ 1);
      if (DrawChance(3)) bytes.resize(offset);
    }
    return CreateFile(bytes);
  }

  std::string CreateInput(std::span<const std::string> names, bool is_damaged) {
    const size_t line_bytes = DrawChance(2) ? SIZE_MAX : 1 + random_() % 60;
    std::string input;
    std::string text;
    for (const std::string& name : names) {
      if (DrawChance(names.size())) input += CreateLane(std::exchange(text, {}), false) + ",";
      text += DrawRecord(name, line_bytes);
    }
    return input + CreateLane(text, is_damaged) +
           (DrawChance(8) ? "," + CreateLane("", false) : "");
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  const bool is_fasta_ = DrawChance(3);
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomInputTest, testing::Range(0, 60));

TEST_P(RandomInputTest, CutsTextsAndErrorsEqualThoseOfASequentialReader) {
  std::vector<std::string> names(1 + random_() % 6000);
  size_t template_index = 0;
  for (std::string& name : names) name = absl::StrCat("r", template_index += random_() % 2);
  std::vector inputs = {CreateInput(names, /*is_damaged=*/GetParam() % 3 == 0)};
  if (GetParam() % 3 == 1) inputs.push_back(CreateInput(names, /*is_damaged=*/false));
  const uint64_t range_bytes = RangeDecoder::kTextPieceBytes << random_() % 4;
  const CutOptions options{.batch_base_count = DrawChance(3) ? random_() % 50'000 : 0,
                           .cuts_at_lane_ends = DrawChance(4),
                           .scan_sizes = {range_bytes, 2 * range_bytes, /*local_bytes=*/0}};

  const absl::StatusOr<CutInput> actual = CutAllTasks(inputs, options);
  std::vector<ReferenceInput> expected_inputs;
  for (const std::string& input : inputs) {
    const absl::StatusOr<ReferenceInput> expected = ReadSequentially(input);
    ASSERT_EQ(actual.status(), expected.status());
    if (!expected.ok()) return;
    EXPECT_TRUE(actual->texts[expected_inputs.size()] == expected->text);
    expected_inputs.push_back(*expected);
  }
  EXPECT_EQ(actual->record_counts, CutSequentially(expected_inputs, options));
}

using ScanSchedulerTest = CutterTest;

TEST_F(ScanSchedulerTest, AdoptsTheGuessesForOrdinaryFiles) {
  const std::string text = GenerateFastq(24'000);
  for (const std::string& bytes : {text.substr(0, text.find("@read4000")), CompressMember(text),
                                   test_input::CompressBgzf(text),
                                   CompressMember(text, {}, {.flush_interval_bytes = 128 << 10}),
                                   test_input::CompressMembers(text, 2'000'000)}) {
    guess_count_ = exact_scan_count_ = 0;
    const uint64_t range_bytes = 128 << 10;
    EXPECT_OK(
        CutAllTasks({CreateFile(bytes)}, {.scan_sizes = {range_bytes, range_bytes, 0}}).status());
    EXPECT_LE(exact_scan_count_, 2);
    EXPECT_GE(guess_count_, bytes.size() / range_bytes - 2);
  }
}

TEST_F(ScanSchedulerTest, ScanReadsTheCopyOfItsTraceUnlessThatIsCorruptOrLost) {
  const std::string bytes = CompressMember(GenerateFastq(60'000));
  const std::string path = CreateFile(bytes);
  const JobFileClient client(hosts_.GetSocketPath("worker"), token_);
  const auto run_task = [&](const proto::ScanRequest& request) {
    return RunScanTask(request, {.job_files = client}, OpenLane);
  };
  proto::ScanRequest request;
  *request.mutable_location() = GetValue(storage_.ResolveInput(path)).value();
  request.set_is_gzip(true);
  *request.mutable_start() = EncodePosition({});
  request.set_end_offset(1 << 20);
  request.mutable_context();
  const std::string expected_result = GetValue(run_task(request)).SerializeAsString();
  request.set_traces_window(true);
  *request.mutable_range_copy() = GetValue(run_task(request)).range_copy();
  request.set_traces_window(false);

  proto::ScanRequest request_without_storage = request;
  *request_without_storage.mutable_location() =
      GetValue(storage_.ResolveInput(CreateFile(std::string(bytes.size(), '\0')))).value();
  EXPECT_TRUE(GetValue(run_task(request_without_storage)).SerializeAsString() == expected_result);
  const proto::JobFileName& name = request.range_copy().extent().file();
  ASSERT_EQ(pwrite(GetValue(client.OpenFile(name.file_id())).fd.Get(), "bad", 3, 1000), 3);
  EXPECT_TRUE(GetValue(run_task(request)).SerializeAsString() == expected_result);
  client.RemoveFiles({&name, 1});
  EXPECT_TRUE(GetValue(run_task(request)).SerializeAsString() == expected_result);
}

TEST_F(ScanSchedulerTest, RemovesTheCopiesOfItsTraces) {
  const std::string text = GenerateFastq(24'000);
  const CutInput input =
      GetValue(CutAllTasks({CreateFile(CompressMember(text))}, {.scan_sizes = kSmallRanges}));
  EXPECT_TRUE(input.texts[0] == text);
  EXPECT_GT(trace_count_, 0);
  const auto has_copy = [this] {
    std::error_code error;
    return std::ranges::any_of(
        std::filesystem::recursive_directory_iterator(directory_.GetPath() / "worker"),
        [&](const auto& entry) { return entry.is_regular_file(error); });
  };
  const TimePoint deadline = Clock::now() + 60s;
  while (has_copy()) ASSERT_LT(Clock::now(), deadline);
}

TEST_F(ScanSchedulerTest, StartsTasksInsideOneLargeDeflateBlock) {
  std::string text = GenerateFastq(30'000);
  std::string bytes(text.size(), '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());  // Level 0 writes one block.
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  stream->next_in = reinterpret_cast<uint8_t*>(text.data());
  stream->next_out = reinterpret_cast<uint8_t*>(bytes.data());
  stream->avail_in = stream->avail_out = text.size();
  ASSERT_EQ(isal_deflate_stateless(stream.get()), COMP_OK);
  bytes.resize(stream->total_out);
  const CutInput input = GetValue(
      CutAllTasks({CreateFile(bytes)}, {.batch_base_count = 300'000, .scan_sizes = kSmallRanges}));
  EXPECT_TRUE(input.texts[0] == text);
  proto::TaskInput task;
  ASSERT_OK(ParseTaskPayload(input.tasks.back().payload.JoinParts(), task));
  EXPECT_FALSE(task.reads(0).segments(0).start().inflater_state().empty());
}

TEST_F(ScanSchedulerTest, TaskRefusesBytesThatDifferFromThoseScanned) {
  const std::string path = CreateFile(GenerateFastq(10));
  const auto cutter = GetValue(OpenCutter({path}));
  proto::TaskInput task;
  ASSERT_OK(ParseTaskPayload(GetValue(cutter->CutTask({})).payload.JoinParts(), task));
  // As on a host whose cache hides the change of the file's attributes.
  const std::string other_path = CreateFile(absl::StrReplaceAll(GenerateFastq(10), {{"A", "C"}}));
  *task.mutable_reads(0)->mutable_segments(0)->mutable_location() =
      GetValue(storage_.ResolveInput(other_path)).value();
  EXPECT_THAT(ReadTaskText(task.reads(0), storage_.GetAccess(), OpenLane).status().ToString(),
              HasSubstr("was modified"));
}

TEST_F(ScanSchedulerTest, DecodesAnArchiveAgainAfterTheLossOfItsSpool) {
  const std::string text = GenerateFastq(30'000);
  const auto cutter =
      GetValue(OpenCutter({CreateFile(test_input::CompressWithFilter("zstd", text))},
                          {.batch_base_count = 200'000, .scan_sizes = kSmallRanges}));
  proto::TaskInput first_task;
  ASSERT_OK(ParseTaskPayload(GetValue(cutter->PeekTask(0, {}))->payload.JoinParts(), first_task));
  EXPECT_EQ(first_task.reads(0).segments(0).spooled_chunks(0).file().host(), "worker");
  std::filesystem::rename(directory_.GetPath() / "worker", directory_.GetPath() / "lost");
  hosts_.RestartHost("worker");
  std::string actual_text;
  for (InputTask task; !task.is_last; actual_text += GetValue(cutter->ReadText(task, 0))) {
    task = GetValue(cutter->CutTask({}));
  }
  EXPECT_TRUE(actual_text == text);
}

}  // namespace
}  // namespace flockfork
