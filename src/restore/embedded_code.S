// Code that the daemon copies into other processes, stored as data.

#include <sys/syscall.h>

  .section .rodata

// The ELF file built from clone_init.cc.
  .globl flockfork_init_start, flockfork_init_end
flockfork_init_start:
  .incbin CLONE_INIT_PATH
flockfork_init_end:

// The restorer executes the list of instructions (restorer.h) at %rbx, and then stops its thread
// with %rbx at the terminating or the failed instruction and the last result in %r12. It needs no
// stack, no library and no fixed address, so it survives the replacement of the address space.
  .globl flockfork_restorer_start, flockfork_restorer_end
flockfork_restorer_start:
  mov (%rbx), %rax
  test %rax, %rax
  js 2f
  mov 8(%rbx), %rdi
  mov 16(%rbx), %rsi
  mov 24(%rbx), %rdx
  mov 32(%rbx), %r10
  mov 40(%rbx), %r8
  mov 48(%rbx), %r9
  syscall
  mov %rax, %r12
  cmp $-4095, %rax
  jb 1f
  cmpq $0, 56(%rbx)  // is_optional
  je 2f
1:
  add $64, %rbx
  jmp flockfork_restorer_start
2:
  // A breakpoint would reset the guest's action for SIGTRAP, because that signal is blocked.
  mov $SYS_gettid, %eax
  syscall
  mov %eax, %edi
  mov $19, %esi  // SIGSTOP
  mov $SYS_tkill, %eax
  syscall  // Must be last: the daemon reuses this instruction to unmap the restorer.
flockfork_restorer_end:

  .section .note.GNU-stack, "", @progbits
