#include "genomics/reads/mate_name_check.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

namespace flockfork {
namespace {

// Commas separate the headers. The second input is FASTA, and each quality line looks like a
// header.
absl::Status CheckHeaders(const std::string& first_headers, const std::string& second_headers) {
  std::string first_text;
  std::string second_text;
  for (const absl::string_view header : absl::StrSplit(first_headers, ',')) {
    absl::StrAppend(&first_text, "@", header, "\nAC\n+\n@I\n");
  }
  for (const absl::string_view header : absl::StrSplit(second_headers, ',')) {
    absl::StrAppend(&second_text, ">", header, "\nAC\nGT\n");
  }
  return CheckMatesAreInStep(first_text, second_text);
}

TEST(MateNameCheckTest, AcceptsTheNamesOfMates) {
  EXPECT_EQ(CheckHeaders("r1/1,r2 1:N,r2\tx", "r1/2,r2 2:N,r2"), absl::OkStatus());
  EXPECT_EQ(CheckHeaders("r1.1,r2.1,r3,r4_forward", "r1.2,r2.2,r3,r4_reverse"), absl::OkStatus());
  EXPECT_EQ(CheckHeaders("r1_R1,r2_R1", "r1_R3,r2_R3"), absl::OkStatus());
  // STARsolo takes the second mate first.
  EXPECT_EQ(CheckHeaders("r1,r2.2,r3_R2", "r1,r2.1,r3_R1"), absl::OkStatus());
  EXPECT_EQ(CheckHeaders("r1,r3,r5", "r2,r4,r6"), absl::OkStatus());
}

TEST(MateNameCheckTest, RefusesMatesThatAreOutOfStep) {
  EXPECT_THAT(CheckHeaders("r1,r2,r3", "r2,r3,r4").ToString(),
              testing::HasSubstr("the read r3 would be the mate of r2"));
  EXPECT_FALSE(CheckHeaders("r3/1,r4/1,r5/1", "r1/2,r2/2,r3/2").ok());
  EXPECT_THAT(CheckHeaders("r.1.1,r.2.1", "r.2.2,r.3.2").ToString(),
              testing::HasSubstr("the read r.3.2 would be the mate of r.2.1"));
  EXPECT_FALSE(CheckHeaders("r5_R1,r6_R1", "r5_R2,r7_R2").ok());
  // A cut separates two swapped reads.
  EXPECT_FALSE(CheckHeaders("r5,r6", "r5,r7").ok());
  EXPECT_FALSE(CheckHeaders("r2,r3", "r1,r3").ok());
}

}  // namespace
}  // namespace flockfork
