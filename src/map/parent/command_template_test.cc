#include "map/parent/command_template.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "base/text_file.h"

namespace flockfork {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

class CommandTemplateTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string directory = testing::TempDir() + "/command-template-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    std::filesystem::current_path(directory);
    for (const char* name : {"r1.fq", "r2.fq", "a b;c.fq", "-r.fq", "r.fq.gz", "r.fa.xz"}) {
      ASSERT_EQ(WriteTextFile(name, ""), absl::OkStatus());
    }
  }

  void TearDown() override {
    std::filesystem::remove_all(std::filesystem::current_path());
    std::filesystem::current_path(original_directory_);
  }

  static std::string GetError(const std::vector<std::string>& arguments,
                              const std::vector<std::string>& input_paths) {
    return ExpandCommand(arguments, input_paths).status().ToString();
  }

 private:
  std::filesystem::path original_directory_ = std::filesystem::current_path();
};

TEST_F(CommandTemplateTest, ReplacesPlaceholders) {
  EXPECT_THAT(ExpandCommand({"x", "{2}", "--in={1}"}, {"r1.fq", "r2.fq"})->arguments,
              ElementsAre("x", "r2.fq", "--in=r1.fq"));
  EXPECT_THAT(ExpandCommand({"x", "{}"}, {"a b;c.fq"})->arguments, ElementsAre("x", "a b;c.fq"));
  EXPECT_THAT(ExpandCommand({"x", "{1}"}, {"-r.fq"})->arguments, ElementsAre("x", "./-r.fq"));
}

TEST_F(CommandTemplateTest, SpellsInputUnlikeLiteralArguments) {
  const ExpandedCommand command = ExpandCommand({"x", "./r1.fq", "{}"}, {"r1.fq"}).value();
  EXPECT_THAT(command.arguments, ElementsAre("x", "./r1.fq", "././r1.fq"));
  EXPECT_TRUE(command.inputs[0].is_matched_by_spelling);
}

TEST_F(CommandTemplateTest, KeepsCompressionSuffixOnlyForProgramsThatIgnoreIt) {
  EXPECT_EQ(ExpandCommand({"nice", "/bin/bwa", "{}"}, {"r.fq.gz"})->arguments[2], "r.fq.gz");
  EXPECT_EQ(ExpandCommand({"sh", "-c", "bwa {}"}, {"r.fq.gz"})->arguments[2], "bwa r.fq.gz");
  EXPECT_THAT(ExpandCommand({"x", "--index", "bwa", "{}"}, {"r.fq.gz"})->arguments[3],
              EndsWith("/flockforkreads_1.fastq"));
  EXPECT_THAT(ExpandCommand({"bwa", "{}"}, {"r.fa.xz"})->arguments[1],
              EndsWith("/flockforkreads_1.fasta"));
}

TEST_F(CommandTemplateTest, NamesTheFirstLaneOnlyForAKnownProgram) {
  EXPECT_EQ(ExpandCommand({"bwa", "{}"}, {"r1.fq,r2.fq"})->arguments[1], "r1.fq");
  EXPECT_EQ(ExpandCommand({"sh", "-c", "bwa {}"}, {"r1.fq,r2.fq"})->arguments[2],
            "bwa /proc/flockforkreads_1.fastq");
}

TEST_F(CommandTemplateTest, GivesEachStreamItsOwnSubstitute) {
  EXPECT_THAT(ExpandCommand({"x", "{1}", "{2}"}, {"-", "/dev/null"})->arguments,
              ElementsAre("x", "/proc/flockforkreads_1.fastq", "/proc/flockforkreads_2.fastq"));
}

TEST_F(CommandTemplateTest, NeverInsertsShellSyntaxIntoAScript) {
  EXPECT_THAT(GetError({"sh", "-c", "cat {}"}, {"a b;c.fq"}), HasSubstr("special characters"));
}

TEST_F(CommandTemplateTest, RejectsPlaceholdersThatDoNotMatchTheInputs) {
  EXPECT_THAT(GetError({"x", "{1}"}, {"r1.fq", "r2.fq"}), HasSubstr("does not use input r2.fq"));
  EXPECT_THAT(GetError({"x", "{}"}, {"r1.fq", "r2.fq"}), HasSubstr("write {1} and {2}"));
  EXPECT_THAT(GetError({"x", "{1}", "{2}"}, {"r1.fq"}), HasSubstr("there is one --input"));
  EXPECT_THAT(GetError({"x", "{1}", "{2}"}, {"r1.fq", "./r1.fq"}), HasSubstr("both inputs"));
}

}  // namespace
}  // namespace flockfork
