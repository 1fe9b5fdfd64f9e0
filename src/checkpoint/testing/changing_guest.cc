// The guest of delta_test. Usage: changing_guest SETUP CHANGE FILE_PATH
//
// Answers each byte on descriptor 0 with a byte. If a socket is attached, it first runs the agent
// on it. Otherwise it first applies CHANGE, most of which affect half of the changing range.

#include "checkpoint/testing/changing_guest.h"

#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>

#include "base/socket_io.h"
#include "checkpoint/agent/guest_agent.h"

namespace flockfork {
namespace {

constexpr ssize_t kHalfBytes = kRangeBytes / 2;
char* const kMemory = reinterpret_cast<char*>(kChangingAddress);
char* const kConstantMemory = reinterpret_cast<char*>(kConstantAddress);

const char* file_path = nullptr;
pid_t ring_owner_pid = 0;

void Require(bool condition) {
  if (condition) return;
  std::perror("changing_guest");
  std::abort();
}

// Gives each page contents that no page has had before.
void FillMemory(char* memory, size_t size_bytes) {
  static uint64_t counter = 0;
  for (size_t offset = 0; offset < size_bytes; offset += 4096) {
    std::memcpy(memory + offset, &++counter, sizeof counter);
  }
}

void MapMemory(char* memory, size_t size_bytes, int flags, int fd = -1, off_t offset = 0) {
  flags |= MAP_FIXED | (fd < 0 ? MAP_ANONYMOUS : 0);
  Require(mmap(memory, size_bytes, PROT_READ | PROT_WRITE, flags, fd, offset) == memory);
}

void MapAndFill(int flags, int advice) {
  MapMemory(kMemory, kRangeBytes, flags);
  Require(madvise(kMemory, kRangeBytes, advice) == 0);
  FillMemory(kMemory, kRangeBytes);
}

void AdviseHalf(int advice) { Require(madvise(kMemory, kHalfBytes, advice) == 0); }

UniqueFd OpenFile(int flags) { return UniqueFd(open(file_path, flags, 0600)); }

// A file that changed within the resolution of its timestamps would be copied.
void WaitForTimestampTick() { usleep(30'000); }

void CreateFile() {
  MapAndFill(MAP_PRIVATE, MADV_NOHUGEPAGE);
  Require(write(OpenFile(O_WRONLY | O_CREAT).Get(), kMemory, kRangeBytes) == kRangeBytes);
  FillMemory(kMemory, kRangeBytes);
  WaitForTimestampTick();
}

void MapFile() {
  CreateFile();
  MapMemory(kMemory, kRangeBytes, MAP_PRIVATE, OpenFile(O_RDONLY).Get());
}

void ReadIntoRegisteredBuffer(int ring_fd, const io_uring_params& parameters) {
  const auto map_part = [&](off_t offset) {
    return mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, offset);
  };
  const UniqueFd file = OpenFile(O_RDONLY);
  auto& request = *static_cast<io_uring_sqe*>(map_part(IORING_OFF_SQES));
  request.opcode = IORING_OP_READ_FIXED;
  request.fd = file.Get();
  request.addr = kChangingAddress;
  request.len = kHalfBytes;
  static_cast<uint32_t*>(map_part(IORING_OFF_SQ_RING))[parameters.sq_off.tail / 4] = 1;
  Require(syscall(SYS_io_uring_enter, ring_fd, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) == 1);
}

// A capture refuses a ring, so a child keeps it. SIGUSR1 makes the child write the pinned frames.
void PinHalf() {
  CreateFile();
  io_uring_params parameters{};
  const UniqueFd ring(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
  const iovec buffer{kMemory, kHalfBytes};
  Require(syscall(SYS_io_uring_register, ring.Get(), IORING_REGISTER_BUFFERS, &buffer, 1) == 0);
  ring_owner_pid = fork();
  if (ring_owner_pid != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigwaitinfo(&signals, nullptr);
  ReadIntoRegisteredBuffer(ring.Get(), parameters);
  _exit(0);
}

void RewriteFileWithSameTime() {
  const UniqueFd file = OpenFile(O_WRONLY);
  struct stat status {};
  Require(fstat(file.Get(), &status) == 0);
  Require(write(file.Get(), kConstantMemory, kHalfBytes) == kHalfBytes);
  const timespec times[] = {status.st_atim, status.st_mtim};
  Require(futimens(file.Get(), times) == 0);
}

// On tmpfs, a write after a read fault sets no timestamp.
void RewriteFileThroughMapping() {
  char* const memory = kMemory + 2 * kRangeBytes;
  MapMemory(memory, kHalfBytes, MAP_SHARED, OpenFile(O_RDWR).Get());
  Require(madvise(memory, kHalfBytes, MADV_POPULATE_READ) == 0);
  FillMemory(memory, kHalfBytes);
  Require(munmap(memory, kHalfBytes) == 0);
}

void ReadFile(int flags) {
  Require(read(OpenFile(flags).Get(), kMemory, kHalfBytes) == kHalfBytes);
}

void MoveHalf(ssize_t offset, ssize_t new_offset) {
  Require(mremap(kMemory + offset, kHalfBytes, kHalfBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
                 kMemory + new_offset) != MAP_FAILED);
}

void ExchangeHalves() {
  MoveHalf(0, 2 * kHalfBytes);
  MoveHalf(kHalfBytes, 0);
  MoveHalf(2 * kHalfBytes, kHalfBytes);
}

void WriteThroughProcfs() {
  const UniqueFd file(open("/proc/self/mem", O_WRONLY));
  Require(pwrite(file.Get(), kConstantMemory, kHalfBytes, kChangingAddress) == kHalfBytes);
}

// `names` is a list of steps, separated by underscores.
void RunSteps(std::string names) {
  const std::map<std::string, void (*)()> steps = {
      {"Small", [] { MapAndFill(MAP_PRIVATE, MADV_NOHUGEPAGE); }},
      {"Huge", [] { MapAndFill(MAP_PRIVATE, MADV_HUGEPAGE); }},
      {"Mergeable", [] { MapAndFill(MAP_PRIVATE, MADV_MERGEABLE); }},
      {"DontFork", [] { MapAndFill(MAP_PRIVATE, MADV_DONTFORK); }},
      {"Shared", [] { MapAndFill(MAP_SHARED, MADV_NORMAL); }},
      {"Pinned", PinHalf},
      {"Buffer", CreateFile},
      {"File", MapFile},
      {"Open", [] { Require(open(file_path, O_RDONLY) >= 0); }},
      {"Nothing", [] {}},
      {"Store", [] { FillMemory(kMemory, kHalfBytes); }},
      {"StoreOnce", [] { FillMemory(kMemory, 1); }},
      {"Load", [] { AdviseHalf(MADV_POPULATE_READ); }},
      {"Read", [] { ReadFile(O_RDONLY); }},
      {"DirectRead", [] { ReadFile(O_RDONLY | O_DIRECT); }},
      {"PinnedRead", [] { Require(kill(ring_owner_pid, SIGUSR1) == 0 && wait(nullptr) > 0); }},
      {"ProcfsWrite", WriteThroughProcfs},
      {"DontNeed", [] { AdviseHalf(MADV_DONTNEED); }},
      {"Free", [] { AdviseHalf(MADV_FREE); }},
      {"PageOut", [] { Require(madvise(kMemory, kRangeBytes, MADV_PAGEOUT) == 0); }},
      {"Collapse", [] { AdviseHalf(MADV_COLLAPSE); }},
      {"Mremap", ExchangeHalves},
      {"Mmap", [] { MapMemory(kMemory, kHalfBytes, MAP_PRIVATE); }},
      {"MapOtherOffset",
       [] { MapMemory(kMemory, kHalfBytes, MAP_PRIVATE, OpenFile(O_RDONLY).Get(), kHalfBytes); }},
      {"Unlink", [] { Require(munmap(kMemory, kRangeBytes) == 0 && unlink(file_path) == 0); }},
      {"Rewrite", RewriteFileWithSameTime},
      {"MappedRewrite", RewriteFileThroughMapping},
  };
  for (char* rest = names.data(); rest != nullptr;) steps.at(strsep(&rest, "_"))();
  WaitForTimestampTick();
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  using namespace flockfork;  // NOLINT(google-build-using-namespace)
  Require(argument_count == 4);
  file_path = arguments[3];
  sigset_t all_signals;
  sigfillset(&all_signals);
  sigprocmask(SIG_SETMASK, &all_signals, nullptr);
  MapMemory(kConstantMemory, kRangeBytes, MAP_PRIVATE);
  FillMemory(kConstantMemory, kRangeBytes);
  RunSteps(arguments[1]);

  char byte = 0;
  for (UniqueFd connection; ReceiveAll(0, &byte, 1, &connection) == 0; SendAll(0, &byte, 1)) {
    if (AgentRole role{}; connection.IsValid()) {
      Require(RunCheckpointAgent(connection.Get(), &role) == 0);
      connection.Reset();
    } else {
      RunSteps(arguments[2]);
    }
  }
}
