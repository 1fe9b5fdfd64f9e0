// Code at which the daemon points a stopped thread, with %rsp at a RecoveryFrame (thread_query.cc).
// The daemon stops the thread again and restores its registers. If the daemon dies in between, the
// thread runs on into `recover`, which returns it to where it was.

#include <sys/syscall.h>

#include "checkpoint/agent/trampoline_frame.h"

#define FIONREAD 0x541b
#define POLLOUT 0x4
#define CLONE_VM 0x100
#define CLONE_VFORK 0x4000
#define CLONE_UNTRACED 0x800000
#define KCMP_VM 1
#define PR_GET_SECUREBITS 27
#define PR_GET_TID_ADDRESS 40
#define PR_SET_NO_NEW_PRIVS 38
#define SIG_SETMASK 2
#define WCLONE 0x80000000

.macro invoke number
  mov $\number, %eax
  syscall
.endm

.macro entry name
  .globl \name
  .hidden \name
\name:
.endm

  .text

// Reads the state that the kernel tells only to the thread itself.
entry flockfork_query_trampoline
  xor %edi, %edi
  lea FF_FRAME_SIGNAL_STACK(%rsp), %rsi
  invoke SYS_sigaltstack
  mov $PR_GET_TID_ADDRESS, %edi
  lea FF_FRAME_CLEAR_TID_ADDRESS(%rsp), %rsi
  invoke SYS_prctl
  mov $PR_GET_SECUREBITS, %edi
  invoke SYS_prctl
  mov %rax, FF_FRAME_SECUREBITS(%rsp)

  // Landlock denies kcmp(2) on a process outside the thread's domain. So does a difference in
  // credentials, and a child then decides.
  mov FF_FRAME_PEER_PID(%rsp), %rdi
  mov %rdi, %rsi
  mov $KCMP_VM, %edx
  invoke SYS_kcmp
  test %rax, %rax
  jz save_landlock_result
  mov $(CLONE_VM | CLONE_VFORK | CLONE_UNTRACED), %edi
  xor %esi, %esi
  invoke SYS_clone
  test %rax, %rax
  jz stack_landlock_layers
  js save_landlock_result
  mov %rax, %rdi
  xor %esi, %esi
  mov $WCLONE, %edx
  xor %r10d, %r10d
  invoke SYS_wait4
  jmp stop
save_landlock_result:
  mov %rax, FF_FRAME_LANDLOCK_RESULT(%rsp)

stop:
  invoke SYS_gettid
  mov %rax, %rdi
  mov $FF_QUERY_STOP_SIGNAL, %esi
  invoke SYS_tkill
entry flockfork_query_trampoline_end
  jmp recover

// The child of the clone(2) above. Adding the maximal number of layers fails with E2BIG if it has
// inherited one.
stack_landlock_layers:
  mov $PR_SET_NO_NEW_PRIVS, %edi
  mov $1, %esi
  xor %edx, %edx
  xor %r10d, %r10d
  xor %r8d, %r8d
  invoke SYS_prctl
  lea FF_FRAME_LANDLOCK_RIGHTS(%rsp), %rdi
  mov $8, %esi
  invoke SYS_landlock_create_ruleset
  test %rax, %rax
  js 2f
  mov %rax, %rdi
  xor %esi, %esi
  mov $FF_MAX_LANDLOCK_LAYER_COUNT, %edx
1:
  invoke SYS_landlock_restrict_self
  dec %edx
  jnz 1b
2:
  mov %rax, FF_FRAME_LANDLOCK_RESULT(%rsp)
  xor %edi, %edi
  invoke SYS_exit

// Executes the system call in the registers.
entry flockfork_syscall_trampoline
  syscall

recover:
  mov $SIG_SETMASK, %edi
  mov %rsp, %rsi
  xor %edx, %edx
  mov $8, %r10d
  invoke SYS_rt_sigprocmask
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

// Transfers the bytes that remain in the TransferFrame at %rsp, and returns the total count as if from
// the original call. A signal handler, a timeout or an error ends it. pthread_cancel unwinds it.
entry flockfork_transfer_trampoline
  .cfi_startproc
  .cfi_def_cfa_offset FF_TRANSFER_FRAME_BYTES
  .cfi_offset %rip, 8 - FF_TRANSFER_FRAME_BYTES
  syscall
  test %rax, %rax
  js .Lreturn_total
.Lwait_for_socket:
  cmpw $0, FF_TRANSFER_POLL_ENTRY + 4(%rsp)
  je .Ltransfer_buffer
  lea FF_TRANSFER_POLL_ENTRY(%rsp), %rdi
  mov $1, %esi
  movslq FF_TRANSFER_TIMEOUT_MS(%rsp), %rdx
  mov $SYS_poll, %eax
  syscall
  test %rax, %rax
  jle .Lreturn_total
  cmpw $POLLOUT, FF_TRANSFER_POLL_ENTRY + 6(%rsp)
  je .Ltransfer_buffer
  cmpw $POLLOUT, FF_TRANSFER_POLL_ENTRY + 4(%rsp)
  je .Lreturn_total
  mov FF_TRANSFER_POLL_ENTRY(%rsp), %edi
  mov $FIONREAD, %esi
  lea FF_TRANSFER_READABLE_BYTES(%rsp), %rdx
  movl $0, (%rdx)
  mov $SYS_ioctl, %eax
  syscall
  cmpl $0, (%rdx)
  je .Lreturn_total
.Ltransfer_buffer:
  mov FF_TRANSFER_NEXT_CALL(%rsp), %rax
  mov FF_TRANSFER_POLL_ENTRY(%rsp), %edi
  mov FF_TRANSFER_NEXT_CALL + 8(%rsp), %rsi
  mov FF_TRANSFER_NEXT_CALL + 16(%rsp), %rdx
  mov FF_TRANSFER_NEXT_CALL + 24(%rsp), %r10
  xor %r8d, %r8d
  xor %r9d, %r9d
  syscall
  test %rax, %rax
  jle .Lreturn_total
  add %rax, (%rsp)
  cmp %rax, %rdx
  jne .Lreturn_total
.Lselect_next_buffer:
  subq $1, FF_TRANSFER_VECTOR + 8(%rsp)
  jb .Lreturn_total
  mov FF_TRANSFER_VECTOR(%rsp), %rax
  addq $16, FF_TRANSFER_VECTOR(%rsp)
  mov (%rax), %rsi
  mov 8(%rax), %rdx
  mov %rsi, FF_TRANSFER_NEXT_CALL + 8(%rsp)
  mov %rdx, FF_TRANSFER_NEXT_CALL + 16(%rsp)
  test %rdx, %rdx
  jz .Lselect_next_buffer
  jmp .Lwait_for_socket
.Lreturn_total:
  mov (%rsp), %rax
  mov FF_TRANSFER_ORIGINAL_ARGUMENTS(%rsp), %rdi
  mov FF_TRANSFER_ORIGINAL_ARGUMENTS + 8(%rsp), %rsi
  mov FF_TRANSFER_ORIGINAL_ARGUMENTS + 16(%rsp), %rdx
  mov FF_TRANSFER_ORIGINAL_ARGUMENTS + 24(%rsp), %r10
  mov FF_TRANSFER_ORIGINAL_ARGUMENTS + 32(%rsp), %r8
  mov FF_TRANSFER_ORIGINAL_ARGUMENTS + 40(%rsp), %r9
  mov 8(%rsp), %rcx
  .cfi_register %rip, %rcx
  add $FF_TRANSFER_FRAME_BYTES, %rsp
  .cfi_def_cfa_offset 0
  jmp *%rcx
  .cfi_endproc
entry flockfork_transfer_trampoline_end

  .section .note.GNU-stack, "", @progbits
