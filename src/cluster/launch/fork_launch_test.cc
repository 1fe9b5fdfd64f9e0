#include "cluster/launch/fork_launch.h"

#include <spdlog/spdlog.h>

#include "cluster/host/control_service.h"
#include "cluster/host/testing/host_fixture.h"
#include "cluster/launch/fork_record.h"
#include "cluster/launch/grant_waiter.h"
#include "cluster/launch/guest_capture.h"
#include "process/platform.h"
#include "rpc/control_port.h"

namespace flockfork {
namespace {

// A host that answers control calls on a loopback address.
class LaunchHost : public HostServices {
 public:
  LaunchHost(TestEtcd& etcd, const std::string& name)
      : HostServices(etcd, DescribeHost(name), kMaxCloneCount) {}

  const ClusterContext& GetContext() const { return context_; }
  ForkTable& GetTable() { return table_; }
  FakeTransport& GetTransport() const { return host_.GetTransport(); }

 private:
  static constexpr uint32_t kMaxCloneCount = 4;

  static proto::HostRecord DescribeHost(const std::string& name) {
    proto::HostRecord record = MakeHostRecord();
    record.mutable_host()->set_name(name);
    record.mutable_host()->set_incarnation(GenerateRandom<uint64_t>());
    record.mutable_host()->set_address(PickLoopbackAddress());
    record.mutable_host()->set_control_port(DaemonConfig().control_port);
    record.set_memory_bytes(uint64_t{1} << 40);
    record.set_core_count(kMaxCloneCount);
    record.set_max_clone_count(kMaxCloneCount);
    record.set_max_fork_count(kMaxCloneCount);
    record.set_platform(DetectPlatform().SerializeAsString());
    return record;
  }

  ForkTable table_{context_};
  ControlService service_{context_, table_,
                          [](uid_t, TimePoint, TimePoint) { return absl::OkStatus(); },
                          [](const auto&) { return proto::TaskDemand(); }, [](auto&) {}};
  const std::unique_ptr<ControlPort> port_ =
      GetValue(ControlPort::Open(context_.channels, this_host_.address(), this_host_.control_port(),
                                 {&service_}, [](UniqueFd) {}));
};

class ForkLaunchTest : public SingleEtcdFixture {
 protected:
  // The guest has been reaped when this returns.
  SharedCapturedImage CaptureImage() {
    EchoGuest guest = StartEchoGuest("verify");
    SharedCapturedImage image = GetValue(CaptureGuest(
        first_host_.GetContext(), {.guest = GetValue(GuestProcess::OpenByPid({.pid = guest.pid})),
                                   .fork_request = ForkRequest(),
                                   .connection_fd = guest.connection.Get(),
                                   .deadline = GetTestDeadline()}));
    guest.input.Reset();
    EXPECT_EQ(waitpid(guest.pid, nullptr, 0), guest.pid);
    first_host_.GetTransport().SetSource(image->pages);
    second_host_.GetTransport().SetSource(image->pages);
    return image;
  }

  // Returns the ID of a fork with one clone.
  static absl::StatusOr<std::string> LaunchImage(LaunchHost& host, const SharedCapturedImage& image,
                                                 uid_t uid = 0) {
    ForkRequest request;
    request.arguments.clone_count = 1;
    request.arguments.min_clone_count = 1;
    request.arguments.max_attempts = 1;
    request.arguments.flags = guest_protocol::kNoStandby;
    absl::StatusOr<std::string> fork_id;
    LaunchFork(host.GetContext(), host.GetTable(),
               {.record = MakeForkRecord(request, {.uid = uid}, host.GetContext().this_host),
                .timeout = GetTestDeadline() - Clock::now()},
               image,
               {.report_success = [&](const MemberIdentity& parent) { fork_id = parent.fork_id; },
                .report_failure = [&](const absl::Status& error) { fork_id = error; }});
    return fork_id;
  }

  void ExpectCloneSucceeds(const absl::StatusOr<std::string>& fork_id, const char* host_name) {
    ASSERT_TRUE(fork_id.ok()) << fork_id.status();
    ForkState state;
    ASSERT_TRUE(WaitUntil([&] {
      state = GetValue(first_host_.GetContext().forks.ReadFork(*fork_id, GetTestDeadline()));
      return state.HasEnded();
    }));
    const proto::MemberRecord& clone = state.members.at(1);
    EXPECT_EQ(clone.state(), proto::MemberRecord::SUCCEEDED) << clone.failure_reason();
    EXPECT_EQ(clone.host().name(), host_name);
  }

  LaunchHost first_host_{etcd_, "host1"};
  LaunchHost second_host_{etcd_, "host2"};
};

TEST_F(ForkLaunchTest, ImageOfAnExitedGuestIsLaunchedRepeatedlyAndFromAnyHost) {
  // ThreadSanitizer does not see the guard of spdlog's registry, so no launch may create that.
  ASSERT_NE(spdlog::default_logger(), nullptr);
  const SharedCapturedImage image = CaptureImage();
  const auto launch_image = [&] { return LaunchImage(first_host_, image); };
  auto first_fork_id = std::async(std::launch::async, launch_image);
  auto second_fork_id = std::async(std::launch::async, launch_image);
  ExpectCloneSucceeds(first_fork_id.get(), "host2");
  ExpectCloneSucceeds(second_fork_id.get(), "host2");

  ExpectCloneSucceeds(launch_image(), "host2");
  ExpectCloneSucceeds(LaunchImage(second_host_, image), "host1");
}

TEST_F(ForkLaunchTest, ForkThatIsRemovedBeforeItsWaitNamesTheRemoval) {
  const GrantWaiter waiter(first_host_.GetContext(), "f");
  ASSERT_TRUE(WaitUntil([&] { return !waiter.CheckRecord().ok(); }));
  EXPECT_EQ(waiter.CheckRecord(), absl::CancelledError("the fork has been removed"));
}

TEST_F(ForkLaunchTest, ImageOfAnotherUserIsRefused) {
  EXPECT_EQ(LaunchImage(first_host_, CaptureImage(), /*uid=*/1000).status().message(),
            "uid=1000 cannot launch an image of uid=0");
}

}  // namespace
}  // namespace flockfork
