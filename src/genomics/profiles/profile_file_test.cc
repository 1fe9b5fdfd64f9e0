#include "genomics/profiles/profile_file.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

TEST(ProfileFileTest, KeepsTheOrderOfTheFile) {
  const auto profiles = ParseProfiles("[b]\r\nprocess = 'x'\r\n[a]\r\nprocess = 'x*'", "p").value();
  ASSERT_EQ(profiles.size(), 2);
  EXPECT_EQ(profiles[0].process_pattern, "x");
}

TEST(ProfileFileTest, NamesTheCauseOfAnError) {
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"", "p: the file has no profile"},
           {"[a", "p:1:3: "},
           {"process = 'x'", "p:1: unknown key process; docs/profiles.md"},
           {"[a]", "a.process must be a non-empty string, but is missing"},
           {"[a]\nproces = 'x'", "p:2: unknown key a.proces"},
           {"[a]\nprocess = 'x'\ninput = 'read'", "p:3: a.input must be one of"},
           {"[a]\nprocess = 'x'\ninput = 'refuse'", "a.refusal_reason must be set"},
           {"[a]\nprocess = 'x'\noptions = '-t'", "p:3: a.options must be a non-empty array"},
           {"[a]\nprocess = 'x'\nrefused.b.option = '-t'", "a.refused.b.reason must be"}}) {
    EXPECT_THAT(ParseProfiles(text, "p").status().ToString(), testing::HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace flockfork
