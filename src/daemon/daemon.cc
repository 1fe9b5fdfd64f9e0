#include "daemon/daemon.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <future>

#include "admin/admin_server.h"
#include "base/installation.h"
#include "base/machine.h"
#include "base/random.h"
#include "base/text_file.h"
#include "base/unix_server.h"
#include "cluster/container_id.h"
#include "cluster/files/file_service.h"
#include "cluster/host/control_service.h"
#include "cluster/launch/retained_images.h"
#include "cluster/placement/image_publisher.h"
#include "cluster/placement/live_placement.h"
#include "cluster/placement/parent_history.h"
#include "cluster/queue/fork_queue.h"
#include "cluster/resources/host_cgroups.h"
#include "daemon/container_socket.h"
#include "daemon/guest_session.h"
#include "daemon/host_drainer.h"
#include "daemon/pager_setup.h"
#include "daemon/parent_recovery.h"
#include "daemon/slurm_enforcement.h"
#include "etcd_member/etcd_quota.h"
#include "files/system_files.h"
#include "images/image_repair.h"
#include "images/image_service.h"
#include "images/parent_service.h"
#include "job_service/job_session.h"
#include "job_service/restore_recovery.h"
#include "memory/clone_userfaultfds.h"
#include "process/platform.h"
#include "results/disk_monitor.h"
#include "rpc/control_port.h"
#include "system/cgroup_delegation.h"
#include "system/procfs.h"
#include "system/service_notification.h"
#include "tasks/preemption_service.h"
#include "tasks/timeline/timeline_recorder.h"

namespace flockfork {
namespace {

// In a process with several threads, each doubling of the descriptor table blocks every allocation
// of a descriptor for an RCU grace period, about 25 ms.
void PreallocateDescriptorTable(rlim_t max_fd_count) {
  constexpr rlim_t kFdCount = 8192;
  const UniqueFd last_fd(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(kFdCount, max_fd_count) - 1));
}

// Only the clones of another machine's parent need the digest of /usr. The daemons that share a
// machine, such as those of a local pool, have runtime directories of their own.
bool MayHaveOtherMachines(const DaemonConfig& config) {
  return config.runtime_directory == kDefaultRuntimeDirectory &&
         !config.etcd_endpoints.front().starts_with("127.");
}

// Blocks the signals that end the daemon, in every future thread, and returns them.
sigset_t PrepareProcess() {
  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);
  PreallocateDescriptorTable(open_files.rlim_cur);
  std::signal(SIGPIPE, SIG_IGN);

  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  return stop_signals;
}

// The daemon's death would end every clone of the host. CloneNamespace resets the score of clones,
// and a snapshot inherits that of its guest.
void ProtectFromOomKiller() {
  if (const absl::Status status = WriteTextFile("/proc/self/oom_score_adj", "-900"); !status.ok()) {
    spdlog::info("cannot lower oom_score_adj, which needs CAP_SYS_RESOURCE: {}", status.ToString());
  }
}

proto::HostRecord DescribeThisHost(const DaemonConfig& config) {
  proto::HostRecord record;
  proto::HostReference& host = *record.mutable_host();
  host.set_name(config.host_name);
  host.set_incarnation(GenerateRandom<uint64_t>());
  host.set_address(config.address);
  host.set_control_port(config.control_port);
  host.set_page_port(config.page_port);
  record.set_memory_bytes(config.memory_limit_bytes);
  record.set_core_count(config.core_count);
  record.set_max_clone_count(config.max_clone_count);
  record.set_max_fork_count(config.max_fork_count);
  record.set_platform(DetectPlatform().SerializeAsString());
  return record;
}

absl::StatusOr<std::unique_ptr<HostRegistry>> RegisterHost(EtcdClient& etcd,
                                                           const proto::HostRecord& record,
                                                           const DataDirectory& data_directory,
                                                           const sigset_t& stop_signals) {
  // The exit ends the clones. Their attempt numbers, and every revision in memory, belong to the
  // lost history.
  etcd.SetRollbackHandler([&data_directory] {
    NoteEtcdRollback(data_directory);
    _exit(EXIT_FAILURE);
  });
  std::unique_ptr<HostRegistry> registry;
  const auto join_pool = [&]() -> absl::Status {
    if (registry == nullptr) {
      // Records name hosts, so a daemon that has lost its name must not act under it.
      FF_ASSIGN_OR_RETURN(registry,
                          HostRegistry::Register(
                              etcd, record, Clock::now() + 5s, [] { _exit(EXIT_FAILURE); },
                              [&data_directory] { return data_directory.IsStalled(); }));
    }
    return RecoverFromEtcdRestore(etcd, data_directory);
  };
  while (true) {
    const absl::Status status = join_pool();
    if (status.ok()) return registry;
    if (!absl::IsUnavailable(status)) return status;
    spdlog::warn(
        "waiting for etcd; check that it runs and that etcd_endpoints and the certificates "
        "are right: {}",
        std::string(status.message()));
    if (const timespec no_wait{}; sigtimedwait(&stop_signals, nullptr, &no_wait) > 0) {
      return absl::CancelledError("stopped while waiting for etcd");
    }
  }
}

// Returns null if clones get no limits.
std::unique_ptr<HostCgroups> EnableCloneLimits(const absl::StatusOr<Cgroup>& subtree,
                                               const DaemonConfig& config, Pager& pager,
                                               const Admission& admission) {
  const auto measure_memory = [&pager, &admission] {
    const uint64_t obtainable_bytes = pager.MeasureObtainableBytes();
    return HostMemory{pager.GetOpenBytes() + admission.GetUsage().buffer_bytes, obtainable_bytes};
  };
  auto cgroups = subtree.ok()
                     ? HostCgroups::Create(*subtree, config.memory_limit_bytes, measure_memory)
                     : subtree.status();
  if (!cgroups.ok()) {
    spdlog::warn("clone limits are off: {}", std::string(cgroups.status().message()));
    return nullptr;
  }
  spdlog::info("clone limits are on in {}", subtree->GetPath().string());
  return *std::move(cgroups);
}

AdminOptions MakeAdminOptions(const DaemonConfig& config, const Pager& pager,
                              const ForkTable& table) {
  AdminOptions options;
  options.socket_path = config.GetAdminSocketPath();
  options.metrics_address = config.metrics_address;
  options.metrics_port = config.metrics_port;
  options.paging_metrics = [&pager] { return CollectPagerMetrics(pager); };
  options.read_container_id = std::bind_front(ReadPeerContainerId, std::cref(table));
  options.retention = {.max_age = config.retention,
                       .max_fork_count = config.max_retained_fork_count};
  return options;
}

}  // namespace

absl::Status RunDaemon(const DaemonConfig& config) {
  if (geteuid() != 0) {
    return absl::PermissionDeniedError(
        "flockforkd needs root to trace guests, create namespaces and use userfaultfd; start it "
        "with sudo or through its systemd unit");
  }
  FF_RETURN_IF_ERROR(CheckIoUringSupport());
  const sigset_t stop_signals = PrepareProcess();
  ProtectFromOomKiller();
  const absl::StatusOr<Cgroup> cgroup_subtree = ClaimDelegatedCgroup(kDaemonCgroupName);
  if (std::error_code error; !create_directories(config.runtime_directory, error) && error) {
    return absl::ErrnoToStatus(error.value(), "creating " + config.runtime_directory.string());
  }

  const auto worker_mount = WorkerMount::Create(GetProgramDirectory());
  FF_RETURN_IF_ERROR(
      AddContext(worker_mount.status(),
                 "flockforkd needs flockfork-worker and flockfork-encode in its own directory"));
  FF_ASSIGN_OR_RETURN(const auto data_directory,
                      DataDirectory::Open(config.data_directory, config.min_free_disk_bytes));
  FF_ASSIGN_OR_RETURN(
      const auto channels,
      ChannelPool::Create({config.tls.ca_path, config.tls.certificate_path, config.tls.key_path}));
  FF_ASSIGN_OR_RETURN(const auto etcd, EtcdClient::Create(*channels, config.etcd_endpoints));
  etcd->SetQuotaReader([&config] { return ReadEtcdQuota(config.tls, config.etcd_endpoints); });
  FF_ASSIGN_OR_RETURN(const auto pager, Pager::Create(MakePagerOptions(config)));

  const proto::HostRecord host_record = DescribeThisHost(config);
  // Coordinators that find the host before it listens ask another, or retry.
  FF_ASSIGN_OR_RETURN(const auto registry,
                      RegisterHost(*etcd, host_record, *data_directory, stop_signals));
  const std::jthread disk_monitor(MonitorDisk, std::ref(*data_directory), config.disk_timeout);
  const proto::HostReference& this_host = registry->GetHost();
  ForkStore forks(*etcd);
  HostDirectory hosts(*etcd);
  ResultService results(this_host, *data_directory, *channels, hosts);
  ImagePublisher image_publisher(*etcd, *registry, [&] {
    return config.cache.is_enabled ? pager->ListImages() : std::vector<ResidentImage>();
  });
  std::unique_ptr<HostCgroups> cgroups;
  Admission admission(
      GetHostCapacity(host_record),
      [&](uint64_t total_bytes) {
        pager->ReserveMemory(total_bytes);
        image_publisher.RequestCheck();
      },
      [&pager] { return pager->MeasureObtainableBytes(); },
      [&cgroups] { return cgroups != nullptr ? cgroups->GetUnreservedBytes() : 0; });
  cgroups = EnableCloneLimits(cgroup_subtree, config, *pager, admission);
  ParentHistory parent_history;
  RetainedImages retained_images(parent_history);
  ForkQueue queue(*etcd, *registry, hosts, *channels);
  FileService files(config, this_host, *data_directory, *channels);
  const ClusterContext context{config,  this_host, admission,       *channels, forks,
                               hosts,   *registry, *data_directory, *pager,    parent_history,
                               results, queue,     cgroups.get(),   &files,    &retained_images};
  ForkTable table(context);
  JobFileService job_files(context, table);
  TimelineRecorder recorder(*etcd, this_host.incarnation());
  TaskService tasks(context, table, recorder);
  PreemptionService preemption(tasks);
  HostDrainer drainer(context, table, tasks, job_files.GetHandover());
  ControlService control(context, table, StartSlurmEnforcement(context, table),
                         std::bind_front(&TaskService::ReadDemand, &tasks),
                         std::bind_front(&HostDrainer::HandleAnnouncement, &drainer));
  ParentService parents(this_host.incarnation(), [&](uid_t uid, pid_t pid) {
    return CountWarmHosts(context, uid, pid).value_or(0);
  });
  ImageService images(context, table);
  ImageRepair image_repair(context);
  AdminOptions admin_options = MakeAdminOptions(config, *pager, table);
  admin_options.duties.pool_duties["image repair"] =
      std::bind_front(&ImageRepair::RunPass, &image_repair);
  const HostContext host_context{*etcd,           *channels, *registry, hosts,
                                 *data_directory, parents,   &images};
  JobHost jobs(host_context, {config.GetGuestSocketPath(), config.requires_slurm_allocation,
                              config.retention, config.job_retry_timeout});
  AddJobService(jobs, admin_options);

  const auto parent_recovery =
      std::async(std::launch::async, [&] { RecoverAllParents(context, table); });
  parent_recovery.wait_for(200ms);  // Usually enough for the recent forks, which come first.

  const auto serve = [&]() -> absl::Status {
    const auto admin_server = AdminServer::Start(host_context, admin_options);
    FF_RETURN_IF_ERROR(admin_server.status());
    const auto control_port = ControlPort::Open(
        *channels, config.address, config.control_port,
        {&control, &preemption, &parents, &images, &results.GetRpcService(), &files.GetRpcService(),
         &job_files.GetRpcService(), &jobs, &jobs.GetReplicaService()},
        [&tasks](UniqueFd socket) {
          std::thread(&TaskService::ServeWorkerConnection, &tasks, std::move(socket)).detach();
        });
    FF_RETURN_IF_ERROR(control_port.status());
    const auto guest_server = UnixServer::Start(
        config.GetGuestSocketPath(), [&](UniqueFd socket, const PeerIdentity& guest) {
          GuestConnection connection(std::move(socket));
          ServeGuestCall(context, table, tasks, job_files, *worker_mount, guest, connection);
        });
    FF_RETURN_IF_ERROR(guest_server.status());
    FF_RETURN_IF_ERROR(LinkContainerSocket(config));

    spdlog::info("host={} is ready at {}:{}", config.host_name, config.address,
                 config.control_port);
    NotifyServiceReady();
    // The first fork would otherwise wait seconds for this walk.
    if (MayHaveOtherMachines(config)) SystemFiles::GetInstance().WaitForDigest(Clock::now());
    int signal_number = 0;
    sigwait(&stop_signals, &signal_number);
    spdlog::info("host={} stops on signal {}", config.host_name, signal_number);
    registry->WithdrawHost();
    CloneLog::FinishAllLogs();
    _exit(EXIT_SUCCESS);
  };
  spdlog::critical("{}", std::string(serve().message()));
  registry->WithdrawHost();
  _exit(EXIT_FAILURE);
}

}  // namespace flockfork
