// ff_forbid_file_output: a seccomp filter that hands each write to a named file to the daemon.
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <iterator>

#include "guest/cluster_handle.h"
#include "guest/daemon_connection.h"
#include "guest/last_error.h"
#include "guest/malloc_ptr.h"
#include "protocol/task_files.h"

namespace flockfork::guest {
namespace {

using guest_protocol::FileRuleKind;

constexpr sock_filter kAllow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
constexpr sock_filter kNotify = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF);

constexpr sock_filter LoadWord(uint32_t offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset);
}

constexpr sock_filter SkipUnless(uint16_t comparison, uint32_t operand, uint8_t skipped_count = 1) {
  return BPF_JUMP(static_cast<uint16_t>(BPF_JMP | comparison | BPF_K), operand, 0, skipped_count);
}

// The calls that reach the daemon are those that cluster/file_guard/file_output_guard.cc decodes.
// clang-format off
constexpr sock_filter kFilter[] = {
    LoadWord(offsetof(seccomp_data, arch)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 1, 0), kNotify,
    LoadWord(offsetof(seccomp_data, nr)),
    SkipUnless(BPF_JSET, __X32_SYSCALL_BIT), kNotify,
    SkipUnless(BPF_JEQ, SYS_open, 4),
        LoadWord(offsetof(seccomp_data, args[1])), SkipUnless(BPF_JSET, O_ACCMODE | O_TRUNC),
        kNotify, kAllow,
    SkipUnless(BPF_JEQ, SYS_openat, 4),
        LoadWord(offsetof(seccomp_data, args[2])), SkipUnless(BPF_JSET, O_ACCMODE | O_TRUNC),
        kNotify, kAllow,
    SkipUnless(BPF_JEQ, SYS_openat2), kNotify,
    SkipUnless(BPF_JEQ, SYS_creat), kNotify,
    SkipUnless(BPF_JEQ, SYS_truncate), kNotify,
    SkipUnless(BPF_JEQ, SYS_mkdir), kNotify,
    SkipUnless(BPF_JEQ, SYS_mkdirat), kNotify,
    SkipUnless(BPF_JEQ, SYS_rename), kNotify,
    SkipUnless(BPF_JEQ, SYS_renameat), kNotify,
    SkipUnless(BPF_JEQ, SYS_renameat2), kNotify,
    SkipUnless(BPF_JEQ, SYS_link), kNotify,
    SkipUnless(BPF_JEQ, SYS_linkat), kNotify,
    SkipUnless(BPF_JEQ, SYS_symlink), kNotify,
    SkipUnless(BPF_JEQ, SYS_symlinkat), kNotify,
    // io_uring opens files without a system call. Programs fall back as on a kernel without it.
    SkipUnless(BPF_JEQ, SYS_io_uring_setup), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
    kAllow,
};

// Precedes kFilter if the daemon defers deletions.
constexpr sock_filter kRemovalFilter[] = {
    LoadWord(offsetof(seccomp_data, nr)),
    SkipUnless(BPF_JEQ, SYS_unlink), kNotify,
    SkipUnless(BPF_JEQ, SYS_unlinkat), kNotify,
    SkipUnless(BPF_JEQ, SYS_rmdir), kNotify,
};
// clang-format on

// Returns the filter's listener, or -1 and sets errno.
int InstallFilter(bool defers_removals) {
  sock_filter filter[std::size(kRemovalFilter) + std::size(kFilter)];
  sock_filter* end = defers_removals ? std::ranges::copy(kRemovalFilter, filter).out : filter;
  end = std::ranges::copy(kFilter, end).out;
  const sock_fprog program{static_cast<uint16_t>(end - filter), filter};
  constexpr unsigned kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_TSYNC |
                              SECCOMP_FILTER_FLAG_TSYNC_ESRCH | SECCOMP_FILTER_FLAG_SPEC_ALLOW |
                              SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0) return -1;
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program));
}

struct EncodedRules {
  // Appends the strings of the null-terminated array `values`. Returns false if they do not fit.
  bool Append(FileRuleKind kind, const char* const* values) {
    for (; values != nullptr && *values != nullptr; ++values) {
      const size_t value_bytes = strlen(*values) + 1;
      if (1 + value_bytes > sizeof bytes - size_bytes) return false;
      bytes[size_bytes] = static_cast<char>(kind);
      memcpy(bytes + size_bytes + 1, *values, value_bytes);
      size_bytes += 1 + value_bytes;
    }
    return true;
  }

  size_t size_bytes;
  char bytes[guest_protocol::kMaxFileRuleBytes];
};

int StartFileGuard(const char* caller, ff_cluster* cluster, const ff_file_rules* rules,
                   bool defers_removals) {
  if (const int error = CheckHandle(caller, cluster, Role::kClone); error != 0) return error;
  if (rules == nullptr) return SetLastError(-EINVAL, "%s: rules is NULL", caller);
  const MallocPtr<EncodedRules> encoded = AllocateZeroed<EncodedRules>();
  if (!encoded) return SetLastError(-ENOMEM, "%s: no memory for a buffer", caller);
  const char* const advice[] = {rules->advice, nullptr};
  if (!encoded->Append(FileRuleKind::kTemporaryDirectory, rules->temporary_directories) ||
      !encoded->Append(FileRuleKind::kLogPattern, rules->log_patterns) ||
      !encoded->Append(FileRuleKind::kAdvice, advice)) {
    return SetLastError(-E2BIG, "%s: the rules exceed %zu bytes", caller, sizeof encoded->bytes);
  }

  const UniqueFd listener(InstallFilter(defers_removals));
  if (!listener.IsValid()) {
    return SetLastError(-errno, "%s: cannot install a seccomp filter: %s", caller,
                        DescribeError(-errno));
  }
  guest_protocol::Request request =
      MakeRequest(cluster->grant, guest_protocol::Operation::kForbidFileOutput);
  request.offset = listener.Get();
  request.payload_bytes = encoded->size_bytes;
  DaemonConnection connection(cluster->grant.socket_path);
  int error = connection.Open(request);
  if (error == 0) error = connection.Send(encoded->bytes, encoded->size_bytes);
  return error != 0 ? error : connection.ReceiveReply(Deadline());
}

}  // namespace

extern "C" int ff_forbid_file_output(ff_cluster* cluster, const ff_file_rules* rules) {
  return StartFileGuard(__func__, cluster, rules, /*defers_removals=*/false);
}

extern "C" int ff_guard_task_files(ff_cluster* cluster, const ff_file_rules* rules) {
  return StartFileGuard(__func__, cluster, rules, /*defers_removals=*/true);
}

}  // namespace flockfork::guest
