// One daemon's services, with a real etcd and a fake transport. Tests that use them need root.
#pragma once

#include <fcntl.h>
#include <sys/wait.h>

#include "base/pipe.h"
#include "base/test_support.h"
#include "checkpoint/snapshot.h"
#include "cluster/cluster_context.h"
#include "cluster/fork_image.h"
#include "cluster/placement/parent_history.h"
#include "cluster/queue/fork_queue.h"
#include "cluster/resources/admission.h"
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

struct EchoGuest {
  pid_t pid = 0;
  UniqueFd connection;
  UniqueFd input;  // Without this end, a clone would get a copy of the pipe.
};

// Starts echo_guest.cc, which exits once it is captured and its `input` is closed.
inline EchoGuest StartEchoGuest(const char* argument = nullptr) {
  SocketPair sockets = CreateProcessSocketPair().value();
  Pipe input = CreatePipe().value();
  const pid_t pid = fork();
  if (pid == 0) {
    dup2(input.read_end.Get(), STDIN_FILENO);
    // Separate descriptions, whatever the test runner has passed.
    for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) dup2(open("/dev/null", O_WRONLY), fd);
    dup2(sockets.remote.Get(), 3);
    closefrom(4);
    execl(TEST_GUEST_PATH, TEST_GUEST_PATH, argument, nullptr);
    _exit(EXIT_FAILURE);
  }
  return {pid, std::move(sockets.local), std::move(input.write_end)};
}

inline std::shared_ptr<Snapshot> CaptureEchoGuest() {
  EchoGuest guest = StartEchoGuest();
  auto snapshot = Snapshot::Capture({.connection_fd = guest.connection.Get(),
                                     .guest = {.pid = guest.pid},
                                     .deadline = GetTestDeadline()});
  guest.input.Reset();
  waitpid(guest.pid, nullptr, 0);
  return GetValue(std::move(snapshot));
}

class HostServices {
 protected:
  // The host admits `clone_count` clones, and as many forks.
  HostServices(TestEtcd& etcd, proto::HostRecord record, uint32_t clone_count)
      : store_(etcd), host_record_(std::move(record)), clone_count_(clone_count) {}

  TestEtcd& store_;
  const proto::HostRecord host_record_;
  const uint32_t clone_count_;
  TemporaryDirectory directory_;
  TestHost host_{{.is_reuse_enabled = false}};
  const DaemonConfig config_{};
  const std::unique_ptr<DataDirectory> data_directory_ =
      DataDirectory::Open(directory_.GetPath(), /*min_free_bytes=*/0).value();
  const std::unique_ptr<HostRegistry> registry_ =
      HostRegistry::Register(store_.GetClient(), host_record_, Clock::now() + 1min).value();
  const proto::HostReference& this_host_ = registry_->GetHost();
  ForkStore forks_{store_.GetClient()};
  HostDirectory hosts_{store_.GetClient()};
  ResultService results_{this_host_, *data_directory_, store_.GetChannels(), hosts_};
  std::function<void()> on_memory_change_ = [] {};  // The daemon evicts its cache here.
  Admission admission_{{UINT64_MAX, clone_count_, clone_count_},
                       [this](uint64_t) { on_memory_change_(); },
                       [] { return UINT64_MAX / 2; }};
  ParentHistory parent_history_;
  ForkQueue queue_{store_.GetClient(), *registry_, hosts_, store_.GetChannels()};
  const ClusterContext context_{config_,          this_host_,      admission_, store_.GetChannels(),
                                forks_,           hosts_,          *registry_, *data_directory_,
                                host_.GetPager(), parent_history_, results_,   queue_};
};

class SingleEtcdFixture : public testing::Test {
 protected:
  TestEtcd etcd_;
};

class HostFixture : public SingleEtcdFixture, public HostServices {
 protected:
  HostFixture() : HostServices(etcd_, MakeHostRecord(), /*clone_count=*/1) {}
};

}  // namespace flockfork
