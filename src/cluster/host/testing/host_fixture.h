// One daemon's services, with a real etcd and a fake transport. Tests that use them need root.
#pragma once

#include <fcntl.h>
#include <sys/wait.h>

#include "base/pipe.h"
#include "base/test_support.h"
#include "checkpoint/snapshot.h"
#include "cluster/cluster_context.h"
#include "cluster/fork_image.h"
#include "cluster/host/admission.h"
#include "cluster/launch/parent_history.h"
#include "cluster/queue/fork_queue.h"
#include "config/daemon_config.h"
#include "paging/testing/test_host.h"
#include "process/process_socket.h"
#include "results/data_directory.h"
#include "results/result_service.h"
#include "store/fork_store.h"
#include "store/host_directory.h"
#include "store/host_registry.h"
#include "store/testing/test_etcd.h"

namespace flockfork {

inline proto::HostRecord MakeHostRecord() {
  proto::HostRecord record;
  record.mutable_host()->set_name("host1");
  record.mutable_host()->set_address("127.0.0.1");
  record.mutable_host()->set_page_port(FakeTransport::kEndpoint.port);
  return record;
}

inline proto::GenerationSpec MakeGenerationSpec(const proto::Descriptor& descriptor) {
  proto::GenerationSpec spec;
  spec.mutable_generation_id()->resize(sizeof GenerationSecret::id);
  spec.mutable_generation_key()->resize(sizeof GenerationSecret::key);
  spec.set_serialized_descriptor(descriptor.SerializeAsString());
  spec.set_owner_uid(descriptor.uid());
  return spec;
}

// Runs echo_guest.cc up to its exit.
inline std::shared_ptr<Snapshot> CaptureEchoGuest() {
  SocketPair sockets = CreateProcessSocketPair().value();
  const Pipe input = CreatePipe().value();
  const pid_t pid = fork();
  if (pid == 0) {
    dup2(input.read_end.Get(), STDIN_FILENO);
    // Separate descriptions, whatever the test runner has passed.
    for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) dup2(open("/dev/null", O_WRONLY), fd);
    dup2(sockets.remote.Get(), 3);
    closefrom(4);
    execl(TEST_GUEST_PATH, TEST_GUEST_PATH, nullptr);
    _exit(EXIT_FAILURE);
  }
  sockets.remote.Reset();
  auto snapshot = Snapshot::Capture(
      {.connection_fd = sockets.local.Get(), .guest = {.pid = pid}, .deadline = GetTestDeadline()});
  waitpid(pid, nullptr, 0);
  return GetValue(std::move(snapshot));
}

class HostFixture : public testing::Test {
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
  std::function<void()> on_memory_change_ = [] {};  // The daemon evicts its cache here.
  Admission admission_{{UINT64_MAX, /*clone_count=*/1, /*fork_count=*/1},
                       [this](uint64_t) { on_memory_change_(); },
                       [] { return UINT64_MAX / 2; }};
  ParentHistory parent_history_;
  ForkQueue queue_{etcd_.GetClient(), *registry_, hosts_};
  const ClusterContext context_{config_,          this_host_,      admission_, etcd_.GetChannels(),
                                forks_,           hosts_,          *registry_, *data_directory_,
                                host_.GetPager(), parent_history_, results_,   queue_};
};

}  // namespace flockfork
