#pragma once

#include <string>
#include <vector>

#include "base/page.h"
#include "process/tracee.h"
#include "proto/descriptor.pb.h"
#include "restore/stop_waiter.h"
#include "system/procfs.h"

namespace flockfork {

// A list of system calls for one thread of a clone. Pointer arguments come from
// Restorer::PushValue.
class SyscallProgram {
 public:
  // The program ends at the first failure, whose message contains `name`.
  template <typename... Arguments>
  void AddCall(const char* name, int64_t number, Arguments... arguments) {
    instructions_.push_back({{number, {static_cast<uint64_t>(arguments)...}}});
    names_.push_back(name);
  }
  // A failure of this call is ignored.
  template <typename... Arguments>
  void AddOptionalCall(int64_t number, Arguments... arguments) {
    AddCall("", number, arguments...);
    instructions_.back().is_optional = 1;
  }

 private:
  friend class Restorer;

  // The layout that embedded_code.S reads.
  struct Instruction {
    Syscall call;
    uint64_t is_optional = 0;
  };

  std::vector<Instruction> instructions_;
  std::vector<const char*> names_;
};

// Rebuilds a process from within, by running SyscallPrograms in it. The code that runs them is a
// few instructions in a region that is free in the guest's address space. A program costs one
// ptrace stop, where single injected calls would cost two each.
class Restorer {
 public:
  // Stops `leader`, which the calling thread has seized. It has all signals blocked, and a
  // `syscall` instruction at `syscall_address`. No method has a deadline; see StopWaiter.
  static absl::StatusOr<Restorer> Install(Tracee leader, uint64_t syscall_address,
                                          const proto::Descriptor& descriptor);

  // The process's mappings before Install.
  const std::vector<ProcMapping>& GetInitialMappings() const { return initial_mappings_; }
  AddressRange GetRegion() const { return region_; }
  // An unused part of the region.
  AddressRange GetStagingArea() const;

  // Copies bytes into the region before the next program runs, and returns their address.
  uint64_t PushBytes(absl::string_view bytes);
  uint64_t PushString(const std::string& text) {
    return PushBytes({text.c_str(), text.size() + 1});
  }
  template <typename Value>
  uint64_t PushValue(const Value& value) {
    return PushBytes({reinterpret_cast<const char*>(&value), sizeof value});
  }

  // The calls that the leader executes at the next Run.
  SyscallProgram& GetProgram() { return program_; }
  // Returns the result of the last call, which can be negative if that is optional.
  absl::StatusOr<int64_t> Run();

  // Adds a clone3(2) call to the leader's program. `flags` are CLONE_* bits, and `inner_tid` is the
  // new ID in the clone's PID namespace. After the next Run, the new thread is in GetThreads().
  void AddCloneCall(uint64_t flags, pid_t inner_tid);
  // The leader, then the threads that its programs have created, in order.
  const std::vector<Tracee>& GetThreads() const { return threads_; }
  // Runs programs[i] in GetThreads()[i], in parallel.
  absl::Status RunInThreads(const std::vector<SyscallProgram>& programs);

  // Whether the calls so far move the clone into a user namespace.
  bool HasUserNamespace() const { return has_user_namespace_; }
  void SetHasUserNamespace() { has_user_namespace_ = true; }

  // Stops `thread` at the entry of a system call. Its next registers select that call.
  absl::Status StopAtSyscallEntry(Tracee thread);

  // Has `thread` unmap the region. All threads stay stopped, and need new registers.
  absl::Status Uninstall(Tracee thread);

 private:
  explicit Restorer(Tracee leader) : threads_{leader}, stop_waiter_(leader) {}

  uint64_t GetSyscallAddress() const;
  absl::Status RunToSyscallStop(Tracee thread);
  absl::Status EnterSyscall(Tracee thread, uint64_t syscall_address, const Syscall& call);
  absl::Status InjectSyscall(Tracee thread, uint64_t syscall_address, const Syscall& call);
  // Returns the address of the program's first instruction.
  absl::StatusOr<uint64_t> StartProgram(Tracee thread, const SyscallProgram& program);
  absl::StatusOr<int64_t> FinishProgram(Tracee thread, const SyscallProgram& program,
                                        uint64_t address);
  absl::Status AdoptNewThreads();

  std::vector<Tracee> threads_;
  size_t unstarted_thread_count_ = 0;
  StopWaiter stop_waiter_;
  user_regs_struct initial_registers_{};
  std::vector<ProcMapping> initial_mappings_;
  AddressRange region_;
  uint64_t written_bytes_ = 0;
  std::string unwritten_data_;
  SyscallProgram program_;
  bool has_user_namespace_ = false;
};

}  // namespace flockfork
