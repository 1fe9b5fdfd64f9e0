// The daemon points a stopped thread here to make it execute one system call, and stops it again
// at the call's exit. The remaining instructions run only if the daemon dies in between: they
// return the thread to where it was, from the RecoveryFrame (stopped_thread.cc) at %rsp.

#include <sys/syscall.h>

  .text
  .globl flockfork_syscall_trampoline
  .hidden flockfork_syscall_trampoline
  .type flockfork_syscall_trampoline, @function
flockfork_syscall_trampoline:
  syscall

  mov $SYS_rt_sigprocmask, %eax
  mov $2, %edi  // SIG_SETMASK
  mov %rsp, %rsi
  xor %edx, %edx
  mov $8, %r10d
  syscall
  add $8, %rsp
  pop %rax
  pop %rcx
  pop %rdx
  pop %rsi
  pop %rdi
  pop %r8
  pop %r9
  pop %r10
  pop %r11
  iretq  // Loads %rip, the flags and %rsp at once, without writing to the thread's red zone.
  .size flockfork_syscall_trampoline, . - flockfork_syscall_trampoline

  .section .note.GNU-stack, "", @progbits
