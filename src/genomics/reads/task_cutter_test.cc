#include "genomics/reads/task_cutter.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fstream>
#include <list>

#include "base/pipe.h"
#include "base/test_support.h"
#include "genomics/lanes/lane_paths.h"
#include "genomics/reads/parallel_gzip_decoder.h"
#include "genomics/reads/test_input.h"

namespace flockfork {
namespace {

using test_input::CompressMember;
using test_input::GenerateFastq;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

struct CutInput {
  std::vector<std::string> texts;  // Of each input, over all tasks.
  std::vector<uint64_t> record_counts;
  std::vector<InputTask> tasks;
  size_t payload_bytes = 0;
};

absl::StatusOr<CutInput> CutAllTasks(const std::vector<std::string>& inputs,
                                     uint64_t batch_base_count = 0) {
  FF_ASSIGN_OR_RETURN(const auto cutter, TaskCutter::Open(inputs));
  cutter->SetBatchBaseCount(batch_base_count);
  CutInput result{.texts = std::vector<std::string>(inputs.size())};
  uint64_t record_count = 0;
  do {
    FF_ASSIGN_OR_RETURN(InputTask task, cutter->CutTask({}));
    const std::string payload = task.payload.JoinParts();
    FF_ASSIGN_OR_RETURN(const auto texts, DecodeTaskPayload(payload));
    for (size_t index = 0; index < texts.size(); ++index) result.texts.at(index) += texts[index];
    EXPECT_EQ(task.first_record_index, record_count);
    record_count += task.record_count;
    result.payload_bytes += payload.size();
    result.record_counts.push_back(task.record_count);
    result.tasks.push_back(std::move(task));
  } while (!result.tasks.back().is_last);
  return result;
}

std::string GetCutError(const std::vector<std::string>& inputs) {
  return std::string(CutAllTasks(inputs).status().message());
}

// Each record has 10,000 bases, the size of the first task.
std::string GenerateFasta(const std::vector<std::string>& names) {
  std::string text;
  for (const std::string& name : names) text += ">" + name + "\n" + std::string(10'000, 'A') + "\n";
  return text;
}

std::string EncodeInRandomForm(std::string text, std::mt19937& random) {
  if (random() % 3 == 0) absl::StrReplaceAll({{"\n@read", "\n\n@read"}}, &text);
  if (random() % 3 == 0) absl::StrReplaceAll({{"ACGT", "AC\nGT"}}, &text);
  if (random() % 3 == 0 && !text.empty()) text.pop_back();
  if (random() % 3 == 0) absl::StrReplaceAll({{"\n", "\r\n"}}, &text);
  if (random() % 3 == 0) text.insert(0, "\xef\xbb\xbf");
  switch (random() % 6) {
    case 0:
      return text;
    case 1:
      return test_input::CompressMembers(text, 5000 + random() % 300'000);
    case 2:
      return test_input::CompressBgzf(text);
    case 3:
      return test_input::CompressWithFilter("zstd", text);
    default:
      return CompressMember(text);
  }
}

void WriteText(const UniqueFd& fd, std::string_view text) {
  EXPECT_OK(WriteFully(fd.Get(), std::as_bytes(std::span(text))));
}

class TaskCutterTest : public testing::Test {
 protected:
  std::string CreateFile(std::string_view bytes) { return files_.emplace_back(bytes).GetPath(); }

  std::string CreateFifo(const std::string& name) {
    std::string path = directory_.GetPath() / name;
    EXPECT_EQ(mkfifo(path.c_str(), 0600), 0);
    return path;
  }

  // Returns an `--input` value for the records of `text`, which is from GenerateFastq.
  std::string CreateRandomLanes(std::string_view text, std::mt19937& random) {
    std::string input;
    while (random() % 3 != 0) {
      const std::string lane_text(text.substr(0, text.find("@read", random() % (text.size() + 1))));
      text.remove_prefix(lane_text.size());
      input += CreateFile(EncodeInRandomForm(lane_text, random)) + ",";
      if (random() % 4 == 0) input += CreateFile(EncodeInRandomForm("", random)) + ",";
    }
    return input + CreateFile(EncodeInRandomForm(std::string(text), random));
  }

  TemporaryDirectory directory_;
  std::list<test_input::MemoryFile> files_;
};

TEST_F(TaskCutterTest, CutsAndTextsAreIndependentOfTheForm) {
  const std::vector texts = {GenerateFastq(16'000, "/1"), GenerateFastq(16'000, "/2 comment")};
  std::mt19937 random(1);
  // Large batches make segments of stored bytes, with checkpoints.
  for (const uint64_t batch_base_count : {0, 1'000'000}) {
    const CutInput expected =
        GetValue(CutAllTasks({CreateFile(texts[0]), CreateFile(texts[1])}, batch_base_count));
    EXPECT_GT(expected.tasks.size(), 3);
    for (int iteration = 0; iteration < 8; ++iteration) {
      const CutInput actual = GetValue(
          CutAllTasks({CreateRandomLanes(texts[0], random), CreateRandomLanes(texts[1], random)},
                      batch_base_count));
      EXPECT_EQ(actual.record_counts, expected.record_counts);
      EXPECT_TRUE(actual.texts == texts);
      EXPECT_TRUE(std::ranges::is_sorted(actual.tasks, {}, &InputTask::progress_fraction));
      files_.clear();
    }
  }
}

TEST_F(TaskCutterTest, PayloadsAreAboutAsLargeAsGzipAndProgressFollowsRecords) {
  const std::string text = GenerateFastq(40'000);
  const std::string gzip_bytes = CompressMember(text);
  for (const std::string& bytes : {text, gzip_bytes}) {
    for (const uint64_t batch_base_count : {0, 1'500'000}) {
      const CutInput input = GetValue(CutAllTasks({CreateFile(bytes)}, batch_base_count));
      EXPECT_TRUE(input.texts[0] == text);
      EXPECT_LT(input.payload_bytes, gzip_bytes.size() * 5 / 4);
      for (const InputTask& task : input.tasks) {
        EXPECT_NEAR(task.progress_fraction.value(),
                    (task.first_record_index + task.record_count) / 40'000.0, 0.02);
      }
    }
  }
}

TEST_F(TaskCutterTest, CutsGzipThatIsLargeEnoughForTwoThreads) {
  const std::string text = GenerateFastq(250'000);
  const std::string bytes = CompressMember(text);
  ASSERT_GT(bytes.size(), ParallelGzipDecoder::kMaxRangeBytes);
  EXPECT_TRUE(GetValue(CutAllTasks({CreateFile(bytes)}, 700'000)).texts[0] == text);
}

TEST_F(TaskCutterTest, TasksGrowAndCountBases) {
  std::vector<std::string> names(30);
  for (size_t index = 0; index < names.size(); ++index) names[index] = absl::StrCat(index);
  EXPECT_THAT(CutAllTasks({CreateFile(GenerateFasta(names))})->record_counts,
              ElementsAre(2, 4, 4, 6, 6, 8));
  EXPECT_EQ(CutAllTasks({CreateFile(GenerateFastq(3000))})->tasks.size(), 8);
}

TEST_F(TaskCutterTest, KeepsRecordsOfOneNameTogether) {
  // Runs with an index read number their mates 1 and 3.
  const std::string text = GenerateFasta(
      {"single", "a/1", "a/3", "b 1", "b 2", "b 3", "b 4", "b 5", "c.1", "c.2", "d.1", "d.2", "e"});
  EXPECT_THAT(CutAllTasks({CreateFile(text)})->record_counts, ElementsAre(3, 5, 4, 1));
}

TEST_F(TaskCutterTest, CutsOnlyWhereBatchesEnd) {
  std::string text;
  for (int index = 0; index < 400; ++index) text += ">r\n" + std::string(100, 'A') + "\n";
  // 2,850 bases need 29 reads, which bwa rounds up to an even number.
  EXPECT_THAT(CutAllTasks({CreateFile(text)}, 2850)->record_counts, ElementsAre(120, 210, 70));
  EXPECT_THAT(CutAllTasks({CreateFile(text), CreateFile(text)}, 2850)->record_counts,
              ElementsAre(60, 105, 150, 85));
}

TEST_F(TaskCutterTest, CarriesRecordsAndHeadersOfSeveralBlocks) {
  const std::string line(5 * kInputBlockBytes, 'A');
  std::string text;
  for (int index = 0; index < 5; ++index)
    absl::StrAppend(&text, ">", index, line, "\n", line, "\n");
  const CutInput input = GetValue(CutAllTasks({CreateFile(CompressMember(text))}));
  EXPECT_THAT(input.record_counts, ElementsAre(2, 2, 1));
  EXPECT_TRUE(input.texts[0] == text);
}

TEST_F(TaskCutterTest, InputWithoutRecordsHasOneEmptyTask) {
  const CutInput input = GetValue(CutAllTasks({CreateFile(""), CreateFile("\n")}));
  EXPECT_THAT(input.record_counts, ElementsAre(0));
  EXPECT_THAT(input.texts, ElementsAre("", ""));
}

TEST_F(TaskCutterTest, NamesLaneAndRecord) {
  const std::string lane = CreateFile(GenerateFasta({"a", "b", "c"}));
  EXPECT_EQ(DescribeRecords(CutAllTasks({lane + "," + lane})->tasks.at(1).lane_ranges),
            absl::StrCat("records 3 to 3 of ", lane, " and records 1 to 3 of ", lane));
  const std::string malformed_lane = CreateFile(">a\n>b\n@c\n");
  EXPECT_EQ(GetCutError({lane + "," + malformed_lane}),
            malformed_lane + ": record 2: a FASTQ header in a FASTA file");
  EXPECT_THAT(GetCutError({lane + "," + CreateFile(GenerateFastq(1))}),
              HasSubstr("record 1: the lanes of one --input mix FASTQ and FASTA"));
}

TEST_F(TaskCutterTest, NamesFirstRecordWithoutMate) {
  const std::string longer_path = CreateFile(GenerateFastq(10));
  const std::string shorter_path = CreateFile(GenerateFastq(7));
  const std::string expected_error =
      absl::StrCat(longer_path, ": record 8: the mate is missing, because ", shorter_path,
                   " ends after 7 records");
  EXPECT_EQ(GetCutError({longer_path, shorter_path}), expected_error);
  EXPECT_EQ(GetCutError({shorter_path, longer_path}), expected_error);
}

TEST_F(TaskCutterTest, RejectsUnreadableInputs) {
  const std::string fifo = CreateFifo("fifo");
  EXPECT_THAT(GetCutError({fifo, fifo}), HasSubstr("a stream can be read only once"));
  EXPECT_THAT(GetCutError({directory_.GetPath()}), HasSubstr("is a directory"));
  EXPECT_THAT(GetCutError({"/dev/zero"}), HasSubstr("is a device"));
  EXPECT_THAT(GetCutError({fifo + ","}), HasSubstr("has an empty path"));
  EXPECT_THAT(GetCutError({fifo + ",absent"}), HasSubstr("cannot open input absent"));
}

TEST_F(TaskCutterTest, RejectsFileThatChangesAfterOpen) {
  Pipe pipe = GetValue(CreatePipe());
  const std::string input = absl::StrCat("/dev/fd/", pipe.read_end.Get(), ",", CreateFile(">a\n"));
  const auto cutter = GetValue(TaskCutter::Open({&input, 1}));
  files_.back().AppendBytes(">b\n");
  pipe.write_end = UniqueFd();
  EXPECT_THAT(cutter->CutTask({}).status().ToString(), HasSubstr("was modified"));
}

TEST_F(TaskCutterTest, RejectsFileThatChangesThroughDirtyPage) {
  const UniqueFd memory_file(memfd_create("reads", MFD_CLOEXEC));
  for (const std::string& path :
       {CreateFile(""), absl::StrCat("/proc/self/fd/", memory_file.Get())}) {
    SCOPED_TRACE(path);
    std::string text(100'000, 'A');
    std::ofstream(path) << text;
    const UniqueFd fd(open(path.c_str(), O_RDWR | O_CLOEXEC));
    void* const address =
        mmap(nullptr, text.size(), PROT_READ | PROT_WRITE, MAP_SHARED, fd.Get(), 0);
    ASSERT_NE(address, MAP_FAILED);
    volatile char& last_byte = static_cast<char*>(address)[text.size() - 1];
    last_byte = text.back() = 'C';
    const timespec times[2] = {};  // The next write differs even within one tick of the clock.
    ASSERT_EQ(futimens(fd.Get(), times), 0);
    const auto lane = GetValue(OpenRegularLane(path));
    std::string buffer(text.size(), '\0');
    buffer.resize(GetValue(lane->ReadRange(1, buffer)));
    EXPECT_EQ(buffer, text.substr(1));
    last_byte = 'G';
    EXPECT_THAT(lane->ReadRange(1, buffer).status().ToString(), HasSubstr("was modified"));
    munmap(address, text.size());
  }
}

TEST_F(TaskCutterTest, NeverSplitsAnExistingPath) {
  const std::string path = directory_.GetPath() / "a,b.fq";
  std::ofstream(path).put('\n');
  EXPECT_THAT(SplitLanePaths(path), ElementsAre(path));
  EXPECT_THAT(SplitLanePaths(path + ",-," + path), ElementsAre(path, "-", path));
}

TEST_F(TaskCutterTest, ReadsMatesFromOneWriterInEitherOrder) {
  // More than the cutter reads ahead.
  std::string text;
  while (text.size() < size_t{32} << 20) text += GenerateFasta({absl::StrCat(text.size())});
  for (const size_t first_index : {0, 1}) {
    const std::vector paths = {CreateFifo(absl::StrCat("a", first_index)),
                               CreateFifo(absl::StrCat("b", first_index))};
    const std::jthread writer([&] {
      for (const size_t index : {first_index, 1 - first_index}) {
        WriteText(UniqueFd(open(paths[index].c_str(), O_WRONLY)), text);
      }
    });
    const CutInput input = GetValue(CutAllTasks(paths));
    EXPECT_TRUE(input.texts == std::vector(2, text));
    EXPECT_EQ(input.tasks[0].progress_fraction, std::nullopt);
  }
}

TEST_F(TaskCutterTest, CutsBeforeAStreamEndsAndCanBeCancelled) {
  const Pipe pipe = GetValue(CreatePipe());
  const std::string input = absl::StrCat("/dev/fd/", pipe.read_end.Get());
  const auto cutter = GetValue(TaskCutter::Open({&input, 1}));
  WriteText(pipe.write_end, GenerateFastq(3000));
  const uint64_t peeked_index = GetValue(cutter->PeekTask(1, {}))->first_record_index;
  EXPECT_EQ(GetValue(cutter->CutTask({})).record_count, peeked_index);
  const std::jthread reader([&cutter](const std::stop_token& stop_token) {
    EXPECT_TRUE(absl::IsCancelled(cutter->PeekTask(100, stop_token).status()));
  });
}

TEST_F(TaskCutterTest, DecoderRejectsDamagedPayloads) {
  const std::string path = CreateFile(CompressMember(GenerateFastq(12'000)));
  std::string payload = GetValue(CutAllTasks({path}, 550'000)).tasks.at(1).payload.JoinParts();
  for (size_t size = 0; size < payload.size(); size = 2 * size + 1) {
    EXPECT_THAT(DecodeTaskPayload(payload.substr(0, size)).status().ToString(),
                HasSubstr("truncated"));
  }
  payload[1000] ^= 1;
  EXPECT_THAT(DecodeTaskPayload(payload).status().ToString(),
              AllOf(HasSubstr("checkpoint"), HasSubstr("corrupt")));
}

TEST_F(TaskCutterTest, RefusesMateLanesInDifferentOrders) {
  const auto create_lanes = [this](const char* first_name, const char* second_name) {
    return CreateFile(GenerateFasta({first_name})) + "," + CreateFile(GenerateFasta({second_name}));
  };
  EXPECT_THAT(GetCutError({create_lanes("r17/1", "r23/1"), create_lanes("r23/2", "r17/2")}),
              HasSubstr("record 1: the read r23 would be the mate of r17"));
  EXPECT_THAT(GetCutError({create_lanes("run1.1", "run2.1"), create_lanes("run2.1", "run1.1")}),
              HasSubstr("same order"));
  EXPECT_EQ(GetCutError({create_lanes("a.1", "b_forward"), create_lanes("a.2", "b_reverse")}), "");
}

TEST_F(TaskCutterTest, ReadsLanesOfMatesFromOneWriterInAnyOrder) {
  std::string text;  // More than the cutter reads ahead.
  while (text.size() < size_t{32} << 20) text += GenerateFasta({absl::StrCat(text.size())});
  const std::string later_text = text.substr(0, text.find('>', size_t{2} << 20));
  const std::vector paths = {CreateFifo("a1"), CreateFifo("b1"), CreateFifo("a2"),
                             CreateFifo("b2")};
  const std::jthread writer([&] {
    for (const size_t index : {2, 3, 1, 0}) {
      WriteText(UniqueFd(open(paths[index].c_str(), O_WRONLY)), index % 2 == 0 ? text : later_text);
    }
  });
  const CutInput input =
      GetValue(CutAllTasks({paths[0] + "," + paths[1], paths[2] + "," + paths[3]}));
  EXPECT_TRUE(input.texts == std::vector(2, text + later_text));
}

}  // namespace
}  // namespace flockfork
