#include "store/testing/test_etcd.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/random.h"
#include "base/subprocess.h"
#include "base/text_file.h"
#include "certificates/certificates.h"
#include "store/etcd/etcd_requests.h"

namespace flockfork {
namespace {

constexpr char kClientPort[] = ":22379";
constexpr char kPeerPort[] = ":22380";

// The process dies with the calling thread.
pid_t StartProcess(std::vector<std::string> arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const pid_t pid = fork();
  FF_CHECK(pid >= 0);
  if (pid > 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDERR_FILENO);
  execv(pointers[0], pointers.data());
  _exit(EXIT_FAILURE);
}

}  // namespace

std::string PickLoopbackAddress() {
  const auto pick_byte = [] { return 1 + GenerateRandom<uint32_t>() % 250; };
  return absl::StrCat("127.", pick_byte(), ".", pick_byte(), ".", pick_byte());
}

TlsFiles IssueTestCertificate(const std::filesystem::path& directory) {
  const CertificateAuthority authority = GetValue(CertificateAuthority::Open(directory));
  const std::filesystem::path output = directory / "host";
  EXPECT_OK(authority.IssueCertificate("test", "127.0.0.1", output));
  return {output / kAuthorityCertificateName, output / kHostCertificateName, output / kHostKeyName};
}

proto::ForkRecord MakeTestRecord(const std::string& fork_id, int clone_count) {
  proto::ForkRecord record;
  record.set_fork_id(fork_id);
  record.set_phase(proto::ForkRecord::COMMITTED);
  record.set_owner_uid(getuid());
  record.mutable_parent_host()->set_name("host0");
  for (int clone_id = 1; clone_id <= clone_count; ++clone_id) {
    record.add_clone_hosts()->set_name(absl::StrCat("host", clone_id));
  }
  return record;
}

TestEtcd::TestEtcd(int member_count)
    : tls_files_(IssueTestCertificate(directory_.GetPath())),
      addresses_(member_count),
      pids_(member_count),
      channels_(GetValue(ChannelPool::Create(tls_files_))) {
  std::ranges::generate(addresses_, PickLoopbackAddress);
  for (int index = 0; index < member_count; ++index) StartMember(index);
  client_ = CreateClient();
  EXPECT_OK(client_->ReadRange(MakeKeyRead("ready"), GetTestDeadline()).status());
}

TestEtcd::~TestEtcd() {
  client_.reset();
  if (tracer_pid_ != 0 && kill(tracer_pid_, SIGKILL) == 0) waitpid(tracer_pid_, nullptr, 0);
  for (int index = 0; index < std::ssize(pids_); ++index) KillMember(index);
}

std::vector<std::string> TestEtcd::GetEndpoints() const {
  std::vector<std::string> endpoints = addresses_;
  for (std::string& endpoint : endpoints) endpoint += kClientPort;
  return endpoints;
}

std::unique_ptr<EtcdClient> TestEtcd::CreateClient() const {
  return GetValue(EtcdClient::Create(*channels_, GetEndpoints()));
}

void TestEtcd::StartMember(int index) {
  const auto append_member = [](std::string* text, const std::string& address) {
    absl::StrAppend(text, address, "=http://", address, kPeerPort);
  };
  const std::string& address = addresses_[index];
  const std::string client_url = "https://" + address + kClientPort;
  const std::string peer_url = "http://" + address + kPeerPort;
  // A lone member cannot lose an election, and a short timeout starts it sooner.
  const std::string election_timeout_ms = addresses_.size() == 1 ? "100" : "500";
  pids_[index] = StartProcess({
      GetValue(FindProgram("etcd")),
      "--name=" + address,
      "--data-dir=" + (directory_.GetPath() / address).string(),
      "--listen-client-urls=" + client_url,
      "--advertise-client-urls=" + client_url,
      "--listen-peer-urls=" + peer_url,
      "--initial-advertise-peer-urls=" + peer_url,
      "--initial-cluster=" + absl::StrJoin(addresses_, ",", append_member),
      "--heartbeat-interval=20",
      "--election-timeout=" + election_timeout_ms,
      "--enable-grpc-gateway=false",
      "--client-cert-auth=true",
      "--trusted-ca-file=" + tls_files_.ca_path,
      "--cert-file=" + tls_files_.certificate_path,
      "--key-file=" + tls_files_.key_path,
  });
}

void TestEtcd::KillMember(int index) {
  if (pids_[index] == 0) return;
  SignalMember(index, SIGKILL);
  waitpid(std::exchange(pids_[index], 0), nullptr, 0);
}

void TestEtcd::SignalMember(int index, int signal_number) const {
  FF_CHECK(pids_[index] > 0 && kill(pids_[index], signal_number) == 0);
}

void TestEtcd::RestartMember(int index) {
  const auto client = GetValue(EtcdClient::Create(*channels_, {GetEndpoints()[index]}));
  const auto wait_for_member = [&] {
    EXPECT_OK(client->ReadRange(MakeKeyRead("ready"), GetTestDeadline()).status());
  };
  wait_for_member();
  SignalMember(index, SIGTERM);
  waitpid(std::exchange(pids_[index], 0), nullptr, 0);
  StartMember(index);
  wait_for_member();
}

void TestEtcd::DamageDatabase(int index, const std::string& text, const std::string& replacement) {
  const std::string path = directory_.GetPath() / addresses_[index] / "member/snap/db";
  const std::string database = GetValue(ReadTextFile(path));
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  size_t offset = database.find(text);
  EXPECT_NE(offset, std::string::npos);
  for (; offset != std::string::npos; offset = database.find(text, offset + 1)) {
    EXPECT_TRUE(file.seekp(static_cast<std::streamoff>(offset)) << replacement);
  }
}

void TestEtcd::StallDisk(int index) {
  const std::string trace_path = directory_.GetPath() / "trace";
  // A blocked commit of the database would block reads too.
  const std::string log_path =
      directory_.GetPath() / addresses_[index] / "member/wal/0000000000000000-0000000000000000.wal";
  tracer_pid_ =
      StartProcess({GetValue(FindProgram("strace")), "--follow-forks", "--trace=fdatasync",
                    "--trace-path=" + log_path, "--inject=fdatasync:delay_enter=1000s",
                    "--output=" + trace_path, absl::StrCat("--attach=", pids_[index])});
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_OK(RunOperations(*client_, {MakePut("stall", "")}, GetTestDeadline()).status());
    return ReadTextFile(trace_path).value_or("").find("fdatasync(") != std::string::npos;
  }));
}

}  // namespace flockfork
