#include "restore/restorer.h"

#include <linux/sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <map>
#include <optional>
#include <utility>

#include "process/limits.h"
#include "process/range_set.h"
#include "process/shared_core.h"

extern "C" const char flockfork_restorer_start[], flockfork_restorer_end[];

namespace flockfork {
namespace {

// The region holds the code, then programs and their data, then the staging area.
constexpr uint64_t kDataBytes = uint64_t{255} << 20;
constexpr uint64_t kStagingBytes = uint64_t{1} << 20;
constexpr uint64_t kRegionBytes = kDataBytes + kStagingBytes;
constexpr uint64_t kLowestAddress = uint64_t{1} << 32;

absl::string_view GetRestorerCode() {
  return {flockfork_restorer_start,
          static_cast<size_t>(flockfork_restorer_end - flockfork_restorer_start)};
}

absl::StatusOr<AddressRange> FindFreeRegion(const std::vector<ProcMapping>& initial_mappings,
                                            const proto::Descriptor& descriptor) {
  std::vector<AddressRange> used_ranges;
  const auto add_ranges = [&](const auto& mappings) {
    for (const auto& mapping : mappings) {
      used_ranges.push_back({mapping.address(), mapping.page_count() * kPageSize});
    }
  };
  add_ranges(descriptor.mappings());
  add_ranges(descriptor.kernel_mappings());
  for (const ProcMapping& mapping : initial_mappings) used_ranges.push_back(mapping.range);
  const AddressRange candidates{kLowestAddress, kUserAddressLimit - kLowestAddress};
  for (const AddressRange& gap : RangeSet(std::move(used_ranges)).FindGaps(candidates)) {
    if (gap.size_bytes >= 3 * kRegionBytes)
      return AddressRange{gap.address + kRegionBytes, kRegionBytes};
  }
  return absl::ResourceExhaustedError("the guest's address space has no room for the restorer");
}

}  // namespace

absl::StatusOr<Restorer> Restorer::Install(Tracee leader, uint64_t syscall_address,
                                           const proto::Descriptor& descriptor) {
  Restorer restorer(leader);
  const ScopedSharedCore shared_core(leader.GetTid());
  FF_RETURN_IF_ERROR(leader.Interrupt());
  FF_RETURN_IF_ERROR(restorer.stop_waiter_.WaitForStop(leader).status());
  FF_ASSIGN_OR_RETURN(restorer.initial_registers_, leader.GetRegisters());
  restorer.initial_registers_.orig_rax = kNoSyscall;
  FF_ASSIGN_OR_RETURN(restorer.initial_mappings_, ReadMappings(leader.GetTid(), "maps"));
  FF_ASSIGN_OR_RETURN(restorer.region_, FindFreeRegion(restorer.initial_mappings_, descriptor));
  FF_RETURN_IF_ERROR(restorer.InjectSyscall(
      leader, syscall_address,
      {SYS_mmap,
       {restorer.region_.address, kRegionBytes, PROT_READ | PROT_WRITE | PROT_EXEC,
        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, UINT64_MAX, 0}}));
  restorer.PushBytes(GetRestorerCode());
  // Stores next to running code would make the processor flush its pipeline.
  restorer.unwritten_data_.resize(kPageSize);
  return restorer;
}

absl::Status Restorer::StopAtSyscallEntry(Tracee thread) {
  return EnterSyscall(thread, GetSyscallAddress(), {SYS_getpid});
}

absl::Status Restorer::Uninstall(Tracee thread) {
  const ScopedSharedCore shared_core(thread.GetTid());
  return InjectSyscall(thread, GetSyscallAddress(),
                       {SYS_munmap, {region_.address, region_.size_bytes}});
}

uint64_t Restorer::GetSyscallAddress() const {
  return region_.address + GetRestorerCode().size() - kSyscallInstructionBytes;
}

absl::Status Restorer::RunToSyscallStop(Tracee thread) {
  while (true) {
    FF_RETURN_IF_ERROR(thread.ContinueToSyscall());
    FF_ASSIGN_OR_RETURN(const int status, stop_waiter_.WaitForStop(thread));
    if (WSTOPSIG(status) == kSyscallStopSignal) return absl::OkStatus();
  }
}

absl::Status Restorer::EnterSyscall(Tracee thread, uint64_t syscall_address, const Syscall& call) {
  user_regs_struct registers = initial_registers_;
  registers.rip = syscall_address;
  FF_RETURN_IF_ERROR(thread.PrepareSyscall(registers, call));
  return RunToSyscallStop(thread);
}

absl::Status Restorer::InjectSyscall(Tracee thread, uint64_t syscall_address, const Syscall& call) {
  FF_RETURN_IF_ERROR(EnterSyscall(thread, syscall_address, call));
  FF_RETURN_IF_ERROR(RunToSyscallStop(thread));
  FF_ASSIGN_OR_RETURN(const user_regs_struct registers, thread.GetRegisters());
  const auto result = static_cast<int64_t>(registers.rax);
  if (result >= 0) return absl::OkStatus();
  return absl::ErrnoToStatus(static_cast<int>(-result),
                             absl::StrFormat("system call %d failed in the clone", call.number));
}

AddressRange Restorer::GetStagingArea() const {
  return {region_.address + kDataBytes, kStagingBytes};
}

uint64_t Restorer::PushBytes(absl::string_view bytes) {
  const uint64_t address = region_.address + written_bytes_ + unwritten_data_.size();
  unwritten_data_.append(bytes.data(), bytes.size());
  unwritten_data_.resize(RoundUp(unwritten_data_.size(), sizeof(uint64_t)));
  return address;
}

absl::StatusOr<uint64_t> Restorer::StartProgram(Tracee thread, const SyscallProgram& program) {
  using Instruction = SyscallProgram::Instruction;
  static_assert(sizeof(Instruction) == 64);
  const uint64_t address = PushBytes({reinterpret_cast<const char*>(program.instructions_.data()),
                                      program.instructions_.size() * sizeof(Instruction)});
  PushValue(Instruction{.call = {.number = -1}});
  if (written_bytes_ + unwritten_data_.size() > kDataBytes) {
    return absl::ResourceExhaustedError("the restorer's programs exceed their region");
  }
  FF_RETURN_IF_ERROR(threads_.front().WriteMemory(region_.address + written_bytes_,
                                                  unwritten_data_.data(), unwritten_data_.size()));
  written_bytes_ += std::exchange(unwritten_data_, {}).size();

  user_regs_struct registers = initial_registers_;
  registers.rip = region_.address;
  registers.rbx = address;
  registers.r12 = 0;
  FF_RETURN_IF_ERROR(thread.SetRegisters(registers));
  FF_RETURN_IF_ERROR(thread.Continue());
  return address;
}

absl::StatusOr<int64_t> Restorer::FinishProgram(Tracee thread, const SyscallProgram& program,
                                                uint64_t address) {
  while (true) {
    FF_ASSIGN_OR_RETURN(const int status, stop_waiter_.WaitForStop(thread));
    const int event = status >> 16;
    if (event == 0 && WSTOPSIG(status) == SIGSTOP) break;
    if (event == 0) {
      return absl::InternalError(absl::StrFormat("the restorer got signal %d", WSTOPSIG(status)));
    }
    FF_RETURN_IF_ERROR(thread.Continue());
  }
  FF_ASSIGN_OR_RETURN(const user_regs_struct registers, thread.GetRegisters());
  const size_t index = (registers.rbx - address) / sizeof(SyscallProgram::Instruction);
  const auto result = static_cast<int64_t>(registers.r12);
  if (index == program.instructions_.size()) return result;
  if (index > program.instructions_.size() || result >= 0) {
    return absl::AbortedError("another process sent SIGSTOP to the clone during its restore");
  }
  const auto& arguments = program.instructions_[index].call.arguments;
  return absl::ErrnoToStatus(
      static_cast<int>(-result),
      absl::StrFormat("%s(%#x, %#x, %#x) failed in the clone", program.names_[index], arguments[0],
                      arguments[1], arguments[2]));
}

absl::StatusOr<int64_t> Restorer::Run() {
  std::optional<ScopedSharedCore> shared_core;
  if (unstarted_thread_count_ == 0) shared_core.emplace(threads_.front().GetTid());
  const SyscallProgram program = std::exchange(program_, {});
  FF_ASSIGN_OR_RETURN(const uint64_t address, StartProgram(threads_.front(), program));
  FF_ASSIGN_OR_RETURN(const int64_t result, FinishProgram(threads_.front(), program, address));
  FF_RETURN_IF_ERROR(AdoptNewThreads());
  return result;
}

// CLONE_PTRACE attaches the new thread. Unlike PTRACE_O_TRACECLONE, it does not stop the leader.
void Restorer::AddCloneCall(uint64_t flags, pid_t inner_tid) {
  const clone_args arguments{
      .flags = flags | CLONE_PTRACE, .set_tid = PushValue(inner_tid), .set_tid_size = 1};
  program_.AddCall("clone3 with a thread ID of the parent (check kernel.pid_max)", SYS_clone3,
                   PushValue(arguments), sizeof arguments);
  ++unstarted_thread_count_;
}

absl::Status Restorer::AdoptNewThreads() {
  FF_ASSIGN_OR_RETURN(const std::vector<Tracee> threads,
                      stop_waiter_.WaitForNewTracees(std::exchange(unstarted_thread_count_, 0)));
  // A new thread stops before its first instruction, with the address of its clone3 call in rbx.
  std::map<uint64_t, Tracee> threads_by_call_address;
  for (const Tracee thread : threads) {
    FF_ASSIGN_OR_RETURN(const user_regs_struct registers, thread.GetRegisters());
    threads_by_call_address.emplace(registers.rbx, thread);
  }
  for (const auto& [address, thread] : threads_by_call_address) threads_.push_back(thread);
  return absl::OkStatus();
}

absl::Status Restorer::RunInThreads(const std::vector<SyscallProgram>& programs) {
  const ScopedSharedCore shared_core(threads_.front().GetTid());
  std::vector<uint64_t> addresses(programs.size());
  for (size_t index = 0; index < programs.size(); ++index) {
    FF_ASSIGN_OR_RETURN(addresses[index], StartProgram(threads_.at(index), programs[index]));
  }
  // The leader comes last, because a wait for it scans all threads.
  for (size_t index = programs.size(); index-- > 0;) {
    FF_RETURN_IF_ERROR(FinishProgram(threads_[index], programs[index], addresses[index]).status());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
