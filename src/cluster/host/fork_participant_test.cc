// Orders of a coordinator's calls that a pool produces only by chance. These tests need root.
#include "cluster/host/fork_participant.h"

#include <gtest/gtest.h>

#include <array>

#include "config/daemon_config.h"
#include "paging/testing/test_host.h"
#include "restore/test_descriptor.h"
#include "results/data_directory.h"
#include "results/result_service.h"
#include "store/fork_store.h"
#include "store/host_directory.h"
#include "store/host_registry.h"
#include "store/testing/test_etcd.h"

namespace flockfork {
namespace {

proto::HostRecord MakeHostRecord() {
  proto::HostRecord record;
  record.mutable_host()->set_name("host1");
  record.mutable_host()->set_address("127.0.0.1");
  record.mutable_host()->set_page_port(FakeTransport::kEndpoint.port);
  return record;
}

proto::GenerationSpec MakeGenerationSpec(const proto::Descriptor& descriptor) {
  proto::GenerationSpec spec;
  spec.mutable_generation_id()->resize(sizeof GenerationSecret::id);
  spec.mutable_generation_key()->resize(sizeof GenerationSecret::key);
  spec.set_serialized_descriptor(descriptor.SerializeAsString());
  spec.set_owner_uid(descriptor.uid());
  return spec;
}

class ForkParticipantTest : public testing::Test {
 protected:
  TestEtcd etcd_;
  TemporaryDirectory directory_;
  TestHost host_{{.is_reuse_enabled = false}};
  const DaemonConfig config_{};
  const std::unique_ptr<DataDirectory> data_directory_ =
      DataDirectory::Open(directory_.GetPath(), /*min_free_bytes=*/0).value();
  const std::unique_ptr<HostRegistry> registry_ =
      HostRegistry::Register(etcd_.GetClient(), MakeHostRecord(), Clock::now() + 1min).value();
  const proto::HostReference& this_host_ = registry_->GetHost();
  ForkStore forks_{etcd_.GetClient()};
  HostDirectory hosts_{etcd_.GetClient()};
  ResultService results_{this_host_, *data_directory_, etcd_.GetChannels(), hosts_};
  Admission admission_{{UINT64_MAX, /*clone_count=*/1, /*fork_count=*/1},
                       [](uint64_t) {},
                       [] { return UINT64_MAX / 2; }};
  const ClusterContext context_{config_,          this_host_, admission_, etcd_.GetChannels(),
                                forks_,           hosts_,     *registry_, *data_directory_,
                                host_.GetPager(), results_};
};

TEST_F(ForkParticipantTest, RestoreWithAnOlderGroupKeepsTheCopyOfANewStandby) {
  const proto::Descriptor descriptor = MakeTestDescriptor();
  const auto image = std::make_shared<TestImage>(descriptor.layout().page_count());
  host_.GetTransport().SetSource(image);
  const auto participant = std::make_shared<ForkParticipant>(context_, "0123456789abcdef");
  proto::PrepareStandbyRequest preparation;
  *preparation.mutable_generation() = MakeGenerationSpec(descriptor);
  *preparation.mutable_group()->add_servers() = this_host_;
  ASSERT_EQ(participant->PrepareStandby(preparation), absl::OkStatus());
  FakeSession& session = host_.GetTransport().GetLastSession();
  session.SendPages(image->GetAllPages());

  proto::ReserveCloneRequest reservation;
  reservation.set_lifetime_ms(60'000);
  ASSERT_TRUE(participant->ReserveClone(reservation).value().is_reserved());
  proto::RestoreCloneRequest restore;
  *restore.mutable_generation() = preparation.generation();
  *restore.mutable_group()->add_receivers() = this_host_;
  // The descriptor names no platform, so the restore fails after it has applied its group.
  EXPECT_TRUE(participant->RestoreClone(restore).message().find("restore failed") == 0);

  const PageIndex page = descriptor.layout().memory_extents(0).first_page();
  std::array<std::byte, kPageSize> bytes{};
  ASSERT_TRUE(session.GetStore().ReadStoredPage(page, bytes));
  EXPECT_TRUE(image->Matches(bytes.data(), {page, 1}));
}

TEST_F(ForkParticipantTest, RepeatedOrDelayedReserveCallKeepsTheCurrentReservation) {
  const auto participant = std::make_shared<ForkParticipant>(context_, "0123456789abcdef");
  const auto reserve_clone = [&](uint64_t reservation_id) {
    proto::ReserveCloneRequest request;
    request.set_reservation_id(reservation_id);
    request.set_lifetime_ms(60'000);
    return participant->ReserveClone(request);
  };
  ASSERT_TRUE(reserve_clone(5).value().is_reserved());
  EXPECT_TRUE(reserve_clone(5).value().is_reserved());
  participant->AbandonReservation(5);
  EXPECT_TRUE(absl::IsAborted(reserve_clone(4).status()));
  EXPECT_EQ(admission_.GetUsage().clone_count, 1);

  participant->CancelReservation(5);
  EXPECT_TRUE(absl::IsAborted(reserve_clone(5).status()));
  EXPECT_EQ(admission_.GetUsage().clone_count, 0);
}

}  // namespace
}  // namespace flockfork
