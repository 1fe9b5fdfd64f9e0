#include "genomics/mergers/merged_files.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "base/text_file.h"
#include "genomics/mergers/merge_plan.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class MergedFilesTest : public testing::Test {
 protected:
  // Returns the arguments with which the program runs.
  std::vector<std::string> PlanMerge(const std::string& name, const std::string& arguments) {
    ProcessDescription process{name, name, directory_.GetPath(), absl::StrSplit(arguments, ' ')};
    program_.set_working_directory(directory_.GetPath());
    process.arguments = RewriteArguments(process, *program_.mutable_merge_plan()).value();
    proto::MergePlan unused_plan;
    EXPECT_EQ(RewriteArguments(process, unused_plan).value(), process.arguments);
    EXPECT_EQ(AddMergedFiles(process, *program_.mutable_merge_plan()), absl::OkStatus());
    return process.arguments;
  }

  absl::StatusOr<std::string> MergeFile(const std::string& name,
                                        const std::vector<std::string>& task_contents) {
    MergedFiles files;
    FF_RETURN_IF_ERROR(files.StartMerge(program_, {}));
    for (const std::string& content : task_contents) {
      TaskOutputEncoder encoder;
      encoder.AppendText(content);
      FF_RETURN_IF_ERROR(files.AddTaskOutput(
          {.files = {{"/clone/" + name, std::string(encoder.FinishOutput({}))}}}));
    }
    const auto commit_file = [](OutputFile& file, bool /*keeps_earlier_file*/) {
      return file.Commit();
    };
    FF_RETURN_IF_ERROR(files.FinishFiles(commit_file).status());
    return ReadTextFile(directory_.GetPath() / name);
  }

  const TemporaryDirectory directory_;
  proto::ProgramDescription program_;
};

TEST_F(MergedFilesTest, FiltersJunctionsByTheirTotals) {
  ASSERT_OK(WriteTextFile(directory_.GetPath() / "chrName.txt", "b\na\n"));
  PlanMerge("STAR", "--genomeDir . --outFileNamePrefix s. --outSJfilterOverhangMin 30 20 20 20");
  EXPECT_EQ(MergeFile("s.SJ.out.tab", {"a\t100\t200\t0\t0\t0\t2\t0\t10\n"
                                       "a\t300\t400\t1\t1\t0\t9\t0\t19\n",  // Short overhang.
                                       "b\t500\t600\t1\t1\t1\t0\t1\t3\n"    // Annotated.
                                       "b\t505\t900\t0\t0\t0\t9\t0\t40\n"   // Too close.
                                       "a\t100\t200\t0\t0\t0\t1\t0\t30\n"})
                .value(),
            "b\t500\t600\t1\t1\t1\t0\t1\t3\na\t100\t200\t0\t0\t0\t3\t0\t30\n");
  EXPECT_FALSE(MergeFile("s.SJ.out.tab", {"a\t100\t200\t0\t7\t0\t2\t0\t10\n"}).ok());
}

TEST_F(MergedFilesTest, SumsCountsOfTheSameGenes) {
  PlanMerge("STAR", "--quantMode GeneCounts");
  EXPECT_EQ(MergeFile("ReadsPerGene.out.tab", {"g\t1\t2\t3\n", "g\t4\t0\t6\n"}).value(),
            "g\t5\t2\t9\n");
  EXPECT_FALSE(MergeFile("ReadsPerGene.out.tab", {"g\t1\t2\t3\n", "h\t4\t0\t6\n"}).ok());
}

TEST_F(MergedFilesTest, WeightsStarStatisticsByReads) {
  PlanMerge("STAR", "--outStd SAM");
  const auto format_log = [](int read_count, int length, int unique_count, const char* percentage) {
    return absl::StrFormat(
        "Number of input reads |\t%d\nAverage input read length |\t%d\n"
        "Uniquely mapped reads number |\t%d\nUniquely mapped reads %% |\t%s\n",
        read_count, length, unique_count, percentage);
  };
  EXPECT_EQ(
      MergeFile("Log.final.out", {format_log(1, 60, 1, "100.00%"), format_log(3, 100, 0, "0.00%")})
          .value(),
      format_log(4, 90, 1, "25.00%"));
}

TEST_F(MergedFilesTest, KeepsOneHeaderAndRefusesOtherFiles) {
  PlanMerge("STAR", "--outSAMtype SAM");
  EXPECT_EQ(MergeFile("Aligned.out.sam", {"@HD\tVN:1.4\na\n", "@HD\tVN:1.4\n", "@HD\tVN:1.4\nb\n"})
                .value(),
            "@HD\tVN:1.4\na\nb\n");
  EXPECT_FALSE(MergeFile("Aligned.out.bam", {"truncated"}).ok());
  EXPECT_THAT(MergeFile("Chimeric.out.sam", {""}).status().ToString(), HasSubstr("no merger"));
}

TEST_F(MergedFilesTest, OrdersTaxaByTheirTotals) {
  proto::MergePlan& plan = *program_.mutable_merge_plan();
  plan.add_files()->set_path(directory_.GetPath() / "report");
  plan.mutable_files(0)->set_format(proto::MergePlan::File::KRAKEN_REPORT);
  for (const uint64_t taxon_id : {0, 1, 20, 30}) {
    plan.mutable_taxonomy()->add_taxon_ids(taxon_id);
    plan.mutable_taxonomy()->add_child_counts(taxon_id == 1 ? 2 : 0);
    plan.mutable_taxonomy()->add_first_child_indexes(2);
  }
  EXPECT_EQ(MergeFile("report", {"100\t1\t0\tR\t1\troot\n100\t1\t1\tS\t20\t  a\n",
                                 "100\t3\t0\tR\t1\troot\n100\t3\t3\tS\t30\t  b\n"})
                .value(),
            "100.00\t4\t0\tR\t1\troot\n 75.00\t3\t3\tS\t30\t  b\n 25.00\t1\t1\tS\t20\t  a\n");
  EXPECT_FALSE(MergeFile("report", {"100\t1\t1\tS\t40\t  c\n"}).ok());
}

TEST_F(MergedFilesTest, RecomputesTheRatesOfASummary) {
  PlanMerge("hisat2-align-s", "--summary-file summary");
  const auto format_summary = [](int read_count, int aligned_count, const char* rate) {
    return absl::StrFormat(
        "%1$d reads; of these:\n  %1$d (100.00%%) were unpaired; of these:\n"
        "    %2$d (%3$s) aligned exactly 1 time\n%3$s overall alignment rate\n",
        read_count, aligned_count, rate);
  };
  EXPECT_EQ(MergeFile("summary", {"Warning\n" + format_summary(1, 1, "100.00%"),
                                  format_summary(3, 0, "0.00%")})
                .value(),
            format_summary(4, 1, "25.00%"));
}

TEST_F(MergedFilesTest, ExtractsUnalignedReads) {
  EXPECT_THAT(PlanMerge("bowtie2", "--un un.fq -x ref --no-unal"),
              ElementsAre("-x", "ref", "--passthrough"));
  const proto::ReadExtraction extraction = GetReadExtraction(program_.merge_plan());
  const ExtractedReads reads =
      ExtractReads(extraction, "a\t0\t\n@a%0A\nb\t4\t\n@b%250A%0A\n").value();
  EXPECT_EQ(reads.sam, "a\t0\t\n");
  EXPECT_EQ(reads.contents_by_path.at("un.fq"), "@b%0A\n");
  EXPECT_FALSE(ExtractReads(extraction, "a\t0\t\n").ok());
}

TEST_F(MergedFilesTest, RefusesFileThatOnlySomeTasksWrite) {
  PlanMerge("STAR", "--outReadsUnmapped Fastx");
  const TaskOutput output{
      .files = {{"/Unmapped.out.mate1", std::string(TaskOutputEncoder().FinishOutput({}))}}};
  for (const bool is_first_missing : {false, true}) {
    MergedFiles files;
    ASSERT_OK(files.StartMerge(program_, {}));
    ASSERT_OK(files.AddTaskOutput(is_first_missing ? TaskOutput() : output));
    EXPECT_THAT(files.AddTaskOutput(is_first_missing ? output : TaskOutput()).ToString(),
                HasSubstr("only 1 of the first 2 tasks"));
  }
}

}  // namespace
}  // namespace flockfork
