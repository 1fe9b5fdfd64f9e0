#include "checkpoint/confinement/confinement.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(ConfinementTest, SelinuxLabelIsJudgedByItsTypeAndRange) {
  for (const std::string label :
       {"unconfined_u:unconfined_r:unconfined_t:s0-s0:c0.c1023",
        "unconfined_u:unconfined_r:unconfined_t", "system_u:system_r:unconfined_service_t:s0"}) {
    EXPECT_TRUE(IsUnconfinedLabel(label + '\0')) << label;
  }
  for (const std::string label :
       {"unconfined_u:unconfined_r:sandbox_t:s0", "unconfined_u:unconfined_r:unconfined_t:s0:c1,c2",
        "user_u:user_r:not_unconfined_t:s0", "unconfined_t"}) {
    EXPECT_FALSE(IsUnconfinedLabel(label + '\0')) << label;
  }
}

TEST(ConfinementTest, AppArmorLabelIsJudgedByItsMode) {
  EXPECT_TRUE(IsUnconfinedLabel("unconfined\n"));
  EXPECT_TRUE(IsUnconfinedLabel("editor (unconfined)\n"));
  for (const char* label : {"/opt/unconfined (enforce)\n", "a (unconfined) (enforce)\n",
                            "sandbox//&unconfined (mixed)\n", "a:b:unconfined_t:s0 (enforce)\n"}) {
    EXPECT_FALSE(IsUnconfinedLabel(label)) << label;
  }
}

TEST(ConfinementTest, LabelOfAnotherModuleConfines) {
  EXPECT_FALSE(IsUnconfinedLabel("unconfined"));
  EXPECT_FALSE(IsUnconfinedLabel("a:b:unconfined_t"));
}

}  // namespace
}  // namespace flockfork
