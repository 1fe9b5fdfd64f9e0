#include "genomics/profiles/profile_evaluation.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/test_support.h"

namespace flockfork {
namespace {

ProcessDescription ParseCommand(const std::string& command) {
  const std::vector<std::string> words = absl::StrSplit(command, ' ');
  return {.command_name = words[0],
          .executable_name = words[0],
          .arguments = {words.begin() + 1, words.end()}};
}

TEST(ProfileEvaluationTest, VouchesForKnownSubcommandsAndOptions) {
  for (const char* command :
       {"bwa mem -t4 -K 100000000 -YM -R @RG ref.fa {1} {2}", "bwa mem -pt 4 ref.fa {1}",
        "minimap2 -ax sr --secondary=no ref.mmi {1} {2} -t 8",
        "bowtie2-align-s --wrapper basic-0 -p2 --very-fast-local -x ref -1 {1} -2 {2}",
        "STAR --outSAMattributes NH HI --readFilesIn {1} {2} --outStd SAM --genomeDir ref",
        "bwa-mem2.avx2 mem -K 100000000 -Y -t 4 ref.fa {1} {2}",
        "hisat2-align-s --wrapper basic-0 --no-temp-splicesite -x ref -U {1}",
        "fastp -i {1} -I {2} --stdout -j /dev/null --cut_right_window_size 4", "seqtk seq -A {1}",
        "blastn -db ref -outfmt 6 -num_threads 2 -query {1}",
        "classify -H hash -t taxo -o opts -p 1 -P -T 0 -Q 0 -g 2 {1} {2}"}) {
    EXPECT_TRUE(IsSplitSafeCommand(ParseCommand(command), {})) << command;
  }
}

TEST(ProfileEvaluationTest, VouchesForNothingElse) {
  for (const char* command : {"bwa samse ref.fa r1.sai {1}",
                              "bwa mem ref.fa {1} other",
                              "minimap2 {1} {2}",
                              "minimap2 --new-option ref.mmi {1}",
                              "minimap2 ref.mmi {1} -",
                              "minimap2-2.24 ref.mmi {1}",
                              "bowtie2-align-s -x ref -u 10 -U {1}",
                              "bowtie2-align-s -x ref -U {1},other",
                              "STAR --outSAMreadID Number --readFilesIn {1}",
                              "STAR --readMapNumber 9 --readFilesIn {1}",
                              "classify -H hash -t taxo -o opts -R /dev/stdout {1}",
                              "classify {1}",
                              "cat -n {1}",
                              "hisat2-align-s -x ref -U {1}",
                              "cat",
                              "STAR --outMultimapperOrder Random --readFilesIn {1}",
                              "grep -c A {1}",
                              "grep -e A other {1}",
                              "fastp -i {1}",
                              "fastp -a auto -i {1}",
                              "fastp -A -D -i {1}",
                              "fastp -A -j /dev/stdout -i {1}",
                              "blastn -db ref -query {1}",
                              "blastn -db ref -query {1} -outfmt 7",
                              "blastn -subject {1} -query {1} -outfmt 6",
                              "seqtk seq -f 0.5 {1}",
                              "seqtk seq -1 {1}",
                              "seqtk rename {1}"}) {
    EXPECT_FALSE(IsSplitSafeCommand(ParseCommand(command), {})) << command;
  }
}

TEST(ProfileEvaluationTest, KnowsThatHisat2LearnsFromEarlierReads) {
  EXPECT_NE(DescribeKnownDependence(ParseCommand("hisat2-align-s -x ref -U {1}"), {})
                .find("temp-splicesite"),
            std::string::npos);
  EXPECT_EQ(DescribeKnownDependence(
                ParseCommand("hisat2-align-s --no-temp-splicesite -x ref -U {1}"), {}),
            "");
}

TEST(ProfileEvaluationTest, SkippingNoReadIsNoReadLimit) {
  for (const std::string option : {"-s", "-s ", "-qs", "-qs ", "--skip ", "--ski="}) {
    const std::string command = "bowtie2-align-s -x ref -U {1} " + option;
    EXPECT_EQ(DescribeKnownDependence(ParseCommand(command + "0"), {}), "");
    EXPECT_NE(DescribeKnownDependence(ParseCommand(command + "10"), {}), "") << option;
  }
}

TEST(ProfileEvaluationTest, DoesNotVouchForAScriptWithAnAlignersName) {
  ProcessDescription process = ParseCommand("minimap2 ./minimap2 {1}");
  process.executable_name = "python3";
  EXPECT_FALSE(IsSplitSafeCommand(process, {}));
}

TEST(ProfileEvaluationTest, KnowsOnlyTheLauncherScriptsOfAnAligner) {
  const TemporaryDirectory directory;
  for (const std::string name : {"STAR", "STARlong", "STAR_align.sh", "STARlong.sh"}) {
    const std::filesystem::path path = directory.GetPath() / name;
    std::ofstream(path) << "#!/bin/sh\n";
    EXPECT_EQ(IsKnownProgram(path, {}), !name.ends_with(".sh")) << name;
  }
}

}  // namespace
}  // namespace flockfork
