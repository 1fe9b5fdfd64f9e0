#include "cluster/placement/image_publisher.h"

#include "cluster/host/testing/host_fixture.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

class ImagePublicationPolicyTest : public testing::Test {
 protected:
  // Returns whether the policy writes after `elapsed_time`.
  bool ReportImages(const std::vector<ResidentImage>& images, Duration elapsed_time = 100ms) {
    changes_ = policy_.TakeChanges(images, now_ += elapsed_time);
    return !changes_.empty();
  }

  ImagePublicationPolicy policy_;
  HostImageListings changes_;
  TimePoint now_;
};

TEST_F(ImagePublicationPolicyTest, ColdForkAndEvictionCauseOneWriteEach) {
  ResidentImage image{.affinity_key = 7, .is_in_use = true};
  for (; image.resident_bytes < 1000; image.resident_bytes += 10)
    EXPECT_FALSE(ReportImages({image}));
  image.is_complete = true;
  EXPECT_TRUE(ReportImages({image}));
  EXPECT_EQ(changes_.at(7).largest_image_bytes(), 1000);
  image.is_in_use = false;
  EXPECT_FALSE(ReportImages({image}));
  EXPECT_TRUE(ReportImages({}));
  EXPECT_EQ(changes_.at(7).image_count(), 0);
}

TEST_F(ImagePublicationPolicyTest, WarmForkCausesNoWriteUnlessItLeavesAnotherImage) {
  const ResidentImage base{.affinity_key = 7, .resident_bytes = 1000, .is_complete = true};
  ASSERT_TRUE(ReportImages({base}));
  ResidentImage image{.affinity_key = 7, .resident_bytes = 1010, .is_in_use = true};
  EXPECT_FALSE(ReportImages({base, image}));
  EXPECT_FALSE(ReportImages({base, image}, 1min));
  image.is_in_use = false;
  EXPECT_FALSE(ReportImages({image}));
  EXPECT_TRUE(ReportImages({base, image}));
  EXPECT_EQ(changes_.at(7).image_count(), 2);
  EXPECT_EQ(changes_.at(7).image_bytes(), 2010);
  EXPECT_FALSE(ReportImages({image}, 29s));
  EXPECT_TRUE(ReportImages({image}, 1s));
}

TEST_F(ImagePublicationPolicyTest, FailedPutsAndDeletionsAreRepeated) {
  for (const auto& images : {std::vector<ResidentImage>{{.resident_bytes = 10}}, {}}) {
    ASSERT_TRUE(ReportImages(images));
    policy_.RecordFailedWrite(changes_);
    ASSERT_TRUE(ReportImages(images));
    EXPECT_EQ(changes_.at(0).image_count(), images.size());
    EXPECT_FALSE(ReportImages(images));
  }
}

TEST_F(ImagePublicationPolicyTest, PartialImageIsPublishedOnceItStopsGrowing) {
  const ResidentImage image{.affinity_key = 7, .resident_bytes = 10, .is_in_use = true};
  EXPECT_FALSE(ReportImages({image}));
  EXPECT_TRUE(ReportImages({image}, 1min));
}

using ImagePublisherTest = HostFixture;

TEST_F(ImagePublisherTest, ImagesSurviveADrainAndANewLeaseButNotTheDaemon) {
  HostCatalog catalog(etcd_.GetClient());
  const auto is_published = [&] {
    return GetValue(catalog.ListHosts(GetTestDeadline())).at(0).record.images().image_bytes() == 9;
  };
  const ImagePublisher publisher(etcd_.GetClient(), *registry_,
                                 [] { return std::vector<ResidentImage>{{.resident_bytes = 9}}; });
  ASSERT_TRUE(WaitUntil(is_published));
  ASSERT_OK(catalog.SetDraining(this_host_.name(), true, GetTestDeadline()));
  EXPECT_TRUE(is_published());
  ASSERT_OK(etcd_.GetClient().RevokeLease(registry_->GetLeaseId(), GetTestDeadline()));
  EXPECT_TRUE(WaitUntil(is_published));
  registry_->WithdrawHost();
  EXPECT_FALSE(is_published());
}

}  // namespace
}  // namespace flockfork
