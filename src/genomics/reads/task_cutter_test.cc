#include "genomics/reads/task_cutter.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fstream>

#include "base/file_io.h"
#include "base/pipe.h"
#include "base/test_support.h"
#include "genomics/lanes/lane_paths.h"
#include "genomics/reads/record_summary.h"
#include "genomics/reads/testing/test_cutter.h"
#include "genomics/reads/testing/test_input.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

using test_input::CompressMember;
using test_input::GenerateFastq;
using testing::ElementsAre;
using testing::HasSubstr;

// Each record has 10,000 bases, the size of the first task.
std::string GenerateFasta(const std::vector<std::string>& names) {
  std::string text;
  for (const std::string& name : names) text += ">" + name + "\n" + std::string(10'000, 'A') + "\n";
  return text;
}

void WriteText(const UniqueFd& fd, std::string_view text) {
  EXPECT_OK(WriteFully(fd.Get(), std::as_bytes(std::span(text))));
}

class TaskCutterTest : public CutterTest {
 protected:
  std::string GetCutError(const std::vector<std::string>& inputs) {
    return std::string(CutAllTasks(inputs).status().message());
  }

  std::string CreateFifo(const std::string& name) {
    std::string path = directory_.GetPath() / name;
    EXPECT_EQ(mkfifo(path.c_str(), 0600), 0);
    return path;
  }
};

TEST_F(TaskCutterTest, PayloadsAreSmallAndProgressFollowsRecords) {
  const std::string text = GenerateFastq(40'000);
  const std::string gzip_bytes = CompressMember(text);
  for (const std::string& bytes : {text, gzip_bytes}) {
    for (const uint64_t batch_base_count : {0, 1'500'000}) {
      const CutInput input = GetValue(CutAllTasks({CreateFile(bytes)}, {batch_base_count}));
      EXPECT_TRUE(input.texts[0] == text);
      EXPECT_LT(input.payload_bytes, input.tasks.size() * kGzipWindowBytes / 4);
      for (const InputTask& task : input.tasks) {
        EXPECT_NEAR(task.progress_fraction.value(),
                    (task.first_record_index + task.record_count) / 40'000.0, 0.02);
      }
    }
  }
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
  EXPECT_THAT(CutAllTasks({CreateFile(text)}, {2850})->record_counts, ElementsAre(120, 210, 70));
  EXPECT_THAT(CutAllTasks({CreateFile(text), CreateFile(text)}, {2850})->record_counts,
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
  const std::string path = CreateFile(">a\n");
  const std::string input = absl::StrCat("/dev/fd/", pipe.read_end.Get(), ",", path);
  const auto cutter = GetValue(OpenCutter({input}));
  std::ofstream(path, std::ios::app) << ">b\n";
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
  const auto cutter = GetValue(OpenCutter({input}));
  WriteText(pipe.write_end, GenerateFastq(3000));
  const uint64_t peeked_index = GetValue(cutter->PeekTask(1, {}))->first_record_index;
  EXPECT_EQ(GetValue(cutter->CutTask({})).record_count, peeked_index);
  const std::jthread reader([&cutter](const std::stop_token& stop_token) {
    EXPECT_TRUE(absl::IsCancelled(cutter->PeekTask(100, stop_token).status()));
  });
}

TEST_F(TaskCutterTest, RemovesTheCopyOfAStreamWithItsLastTask) {
  const std::string path = CreateFifo("fifo");
  std::string text;
  while (text.size() < size_t{20} << 20) text += GenerateFasta({absl::StrCat(text.size())});
  const std::jthread writer([&] {
    WriteText(UniqueFd(open(path.c_str(), O_WRONLY)), CompressMember(text, {}, {.level = 0}));
  });
  CutInput input = GetValue(CutAllTasks({path}));
  EXPECT_TRUE(input.texts[0] == text);
  const auto has_copy = [this](const std::string& payload) {
    proto::TaskInput task;
    EXPECT_OK(ParseTaskPayload(payload, task));
    return ReadTaskText(task.reads(0), storage_.GetAccess(), OpenLane).ok();
  };
  const std::string first_payload = input.tasks[0].payload.JoinParts();
  EXPECT_TRUE(has_copy(first_payload));
  input.tasks.erase(input.tasks.begin(), input.tasks.end() - 1);
  const TimePoint deadline = Clock::now() + 60s;
  while (has_copy(first_payload)) ASSERT_LT(Clock::now(), deadline);
  EXPECT_TRUE(has_copy(input.tasks[0].payload.JoinParts()));
}

TEST_F(TaskCutterTest, MatchesGlobsAgainstFirstNamesAndAllHeaders) {
  const std::string path = CreateFile(GenerateFasta({"a", "b", "x/1", "c", "d e", "f", "g"}));
  const CutInput input =
      GetValue(CutAllTasks({path}, {.name_globs = {"b", "x"}, .header_globs = {"* e"}}));
  ASSERT_THAT(input.record_counts, ElementsAre(2, 4, 1));
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(input.tasks[index].first_name_matches, index == 1 ? GetNameGlobBit(1) : 0);
    EXPECT_EQ(input.tasks[index].has_matching_header, index == 1);
  }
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
