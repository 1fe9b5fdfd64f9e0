#include "cluster/provisioning/clone_provisioner.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(ConvertGrantTest, OmitsHostsThatTheForkOccupiesByNow) {
  proto::HostGrant grant;
  grant.add_hosts()->set_name("occupied");
  grant.add_spare_hosts()->set_name("occupied_spare");
  grant.add_spare_hosts()->set_name("free_spare");
  const Placement placement =
      ConvertGrant(grant, {.excluded_hosts = {"occupied", "occupied_spare"}});
  ASSERT_EQ(placement.candidates.size(), 1);
  EXPECT_EQ(placement.candidates[0].host.name(), "free_spare");
}

}  // namespace
}  // namespace flockfork
