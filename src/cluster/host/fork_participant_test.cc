// Orders of a coordinator's calls that a pool produces only by chance. These tests need root.
#include "cluster/host/fork_participant.h"

#include <gtest/gtest.h>

#include <array>

#include "cluster/host/testing/host_fixture.h"
#include "restore/test_descriptor.h"

namespace flockfork {
namespace {

using ForkParticipantTest = HostFixture;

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
  ASSERT_TRUE(session.GetSink().ReadPresentPage(page, bytes));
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
