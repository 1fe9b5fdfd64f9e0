/* libflockfork: forks the calling process onto other hosts of a Flockfork pool.
 *
 * Conventions for every function:
 *   - A failure returns a negative errno value and sets the text of ff_get_last_error().
 *   - A negative timeout_ms means no limit. An expired timeout returns -ETIMEDOUT.
 *   - The members of a fork are the parent, with ID 0, and its N clones, with IDs 1 to N.
 *   - Any thread may call any function. If another thread forks the process during a call, the
 *     call continues in the parent and fails in the clones.
 *   - A handle works only in the process to which ff_fork returned it. A fork(2) child and a clone
 *     of a later fork get -EPERM from their inherited copies, but may close them.
 */
#ifndef FLOCKFORK_H_
#define FLOCKFORK_H_

#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

#ifdef __cplusplus
extern "C" {
#endif

/* One member's handle to a fork. */
typedef struct ff_cluster ff_cluster;

/* A field that is 0 takes its default. */
typedef struct {
  uint32_t clone_count;     /* At most 256 start, each on its own host, never the parent's. */
  uint32_t min_clone_count; /* The fork succeeds with this many clones. Default: clone_count. */
  uint32_t max_attempts;    /* Starts per clone ID, counting the first. Default: 3. Above 1, those
                             * that an orderly shutdown of their daemon ends are not counted. */
  uint32_t timeout_ms;      /* Time allowed for ff_fork. Default: 5000. */
} ff_fork_options;

typedef enum {
  FF_MEMBER_RUNNING,   /* Includes waiting for a page and waiting for a restart. */
  FF_MEMBER_SUCCEEDED, /* Final: committed a result or exited with status 0. */
  FF_MEMBER_FAILED,    /* Final: out of attempts, lost its page source, or was killed. */
} ff_member_state;

typedef struct {
  ff_member_state state;
  uint32_t attempt; /* 1 at first; each restart under the same clone ID adds 1. */
  char host_name[64];
  char failure_reason[192];
} ff_member;

/* ---- Forking ---- */

/* Copies the calling process, with all its threads, to other hosts. Like fork(2), the call returns
 * in each copy: 0 in the parent and the clone ID in a clone. *cluster is set in all of them.
 *
 * The fork takes effect when its member list is written to the metadata store, which happens only
 * after each listed clone has executed instructions. If the call fails, no clone returns from it:
 *   -EAGAIN     fewer than min_clone_count hosts have room, or this host is draining
 *   -ETIMEDOUT  timeout_ms expired
 *   -ENOTSUP    the process holds state that cannot be forked; the error text names it
 * The call outlasts timeout_ms only while the outcome of that write is unknown.
 *
 * If a clone crashes, exits with a non-zero status or loses its host before it commits a result,
 * it starts again from this call under the same ID. Its siblings are unaffected. A host can run
 * clones of several forks. */
int ff_fork(const ff_fork_options* options, ff_cluster** cluster);

/* A clone's standard output is its result, and is committed when it exits with status 0. */
#define FF_FORK_STDOUT_IS_RESULT 1U
/* No second host copies the image, so clones that lack pages fail if the parent's host is lost.
 * Saves that transfer for a job that cannot outlive its parent. */
#define FF_FORK_NO_STANDBY 2U
/* When the parent closes its handle, exits or is killed, its running clones are killed and all
 * results are deleted. The logs stay. For a job whose results only the parent can use. */
#define FF_FORK_TEMPORARY 4U

/* ff_fork with a bitwise OR of FF_FORK_* flags. */
int ff_fork_with_flags(const ff_fork_options* options, uint32_t flags, ff_cluster** cluster);

/* Makes every clone of every later fork call `hook` just before ff_fork returns, for example to
 * reseed a random generator. Hooks run on the forking thread, in order of registration. */
typedef void (*ff_clone_hook)(uint32_t clone_id, void* context);
int ff_register_clone_hook(ff_clone_hook hook, void* context);

/* Frees the handle; NULL is ignored. The clones go on running and fetching pages, even after the
 * parent has exited, unless the fork is FF_FORK_TEMPORARY. No other call may use the handle. */
void ff_close_cluster(ff_cluster* cluster);

/* Describes the calling thread's most recent failure. Valid until its next one. */
const char* ff_get_last_error(void);

/* ---- Membership ---- */

/* The ID that the flockfork commands accept. Valid until the handle is closed. */
const char* ff_get_fork_id(const ff_cluster* cluster);

/* The caller's member ID, and the attempt that the caller is (1 in the parent). */
int ff_get_member_id(const ff_cluster* cluster);
int ff_get_attempt(const ff_cluster* cluster);

/* Returns N and stores the first min(N, capacity) clone IDs. The list has no gaps even if N is
 * less than clone_count. It is the same in all members, and constant. */
int ff_get_clone_ids(const ff_cluster* cluster, uint32_t* clone_ids, size_t capacity);

/* Stores the current state of the member `member_id`. */
int ff_get_member(const ff_cluster* cluster, uint32_t member_id, ff_member* member);

/* Parent only. Returns the number of clones that succeeded, once all clones are final. */
int ff_join_clones(ff_cluster* cluster, int timeout_ms);

/* Parent only. Terminates the clones that are still running, and keeps committed results. */
int ff_kill_clones(ff_cluster* cluster);

/* ---- Messages and barriers ---- */

/* Sends at most 16 MiB to a member of the same fork. Between two attempts, messages arrive in
 * order and at most once. Those of a superseded attempt are dropped, and a restarted clone does not
 * receive what its earlier attempts consumed. Use results for anything that must count once. */
int ff_send_message(ff_cluster* cluster, uint32_t destination_id, const void* data, size_t size);

/* Returns the size of the next message and stores its sender in *source_id, unless that is NULL.
 * A message larger than `capacity` gives -EMSGSIZE and stays queued. A running clone's message
 * stays queued while etcd is unreachable; the call can then exceed its timeout by a second. */
ssize_t ff_receive_message(ff_cluster* cluster, uint32_t* source_id, void* buffer, size_t capacity,
                           int timeout_ms);

/* The n-th call returns when all members, the parent included, have made their n-th call, or with
 * -EHOSTDOWN when a member became final without making it. A call that timed out does not count:
 * the next one waits for the same barrier. A restarted clone does not wait at completed barriers.
 */
int ff_wait_barrier(ff_cluster* cluster, int timeout_ms);

/* ---- Results ---- */

/* Clone only. Stores the clone's result, which may be several GB, and returns 0 when it would
 * survive the loss of any single host, even the parent's. The clone continues to run.
 *   -EALREADY  this clone ID has a result; only the first commit counts
 *   -ESTALE    a later attempt has superseded the caller
 * A result stays until its fork is removed, and does not expire before it has been collected. */
int ff_commit_result(ff_cluster* cluster, const void* data, size_t size);

/* ff_commit_result with the bytes from the current offset of `fd` to its end. */
int ff_commit_result_file(ff_cluster* cluster, int fd);

/* pread(2) on the result of `clone_id`. The count is short only at the end of the result. Returns
 * -ENOENT if that clone has committed none. */
ssize_t ff_read_result(ff_cluster* cluster, uint32_t clone_id, uint64_t offset, void* buffer,
                       size_t capacity);

/* The exceptions of ff_forbid_file_output. Each array ends with NULL, and each field can be NULL.
 */
typedef struct ff_file_rules {
  /* Canonical paths, in which what is created as by mkstemp(3) or mkdtemp(3) can be written. */
  const char* const* temporary_directories;
  /* fnmatch(3) patterns for base names. What is written to such a file goes to the clone's log. */
  const char* const* log_patterns;
  /* ASCII text that is appended to the reason of the failure. */
  const char* advice;
} ff_file_rules;

/* Clone only, and only once. Fails the clone without a restart when it, or any process that it
 * starts afterwards, opens a file for writing or renames or links one, since that output would stay
 * on its host. Devices, /proc, semaphores and the caches of Python and the JVM, are allowed.
 * Installs a seccomp filter, so those processes have no_new_privs, and cannot use ff_fork, io_uring
 * or 32-bit system calls. Exit if the call fails. With FF_FORK_STDOUT_IS_RESULT, the commit waits
 * for all those processes, and the clone fails if one outlives it and its output by 10 s. */
int ff_forbid_file_output(ff_cluster* cluster, const ff_file_rules* rules);

/* ---- Hints ----
 * A range may have any alignment, and no byte outside it changes. A range that is not mapped gives
 * -EFAULT. */

/* Has the effect of memset(address, 0, size), without fetching the whole pages in the range. */
int ff_discard_memory(void* address, size_t size);

/* Makes each clone of the next ff_fork begin with ff_discard_memory(address, size). The parent
 * keeps its bytes. The range must stay mapped until that call, which consumes the mark even if it
 * fails. More than 65,536 marks give -E2BIG. */
int ff_mark_scratch(void* address, size_t size);

/* Starts the transfer of a range that clones will read: at once in a clone, and otherwise with the
 * next ff_fork. Changes timing only. */
int ff_prefetch_memory(const void* address, size_t size);

#ifdef __cplusplus
}
#endif

#endif /* FLOCKFORK_H_ */
