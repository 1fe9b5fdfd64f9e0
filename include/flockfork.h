/* libflockfork: forks the calling process onto other hosts of a Flockfork pool.
 *
 * Conventions for every function:
 *   - A failure returns a negative errno value and sets the text of ff_get_last_error().
 *   - A negative timeout_ms means no limit. An expired timeout returns -ETIMEDOUT.
 *   - The members of a fork are the parent, with ID 0, and its N clones, with IDs 1 to N.
 *   - Any thread may call any function. If another thread forks the process during a call, the
 *     call continues in the parent and fails in the clones.
 *   - Only waits for messages, barriers, claims, members and processes are cancellation points of
 *     pthread_cancel(3). A cancelled call has no effect.
 *   - A handle works only in the process to which ff_fork returned it. A fork(2) child and a clone
 *     of a later fork get -EPERM from their inherited copies, but may close them.
 */
#ifndef FLOCKFORK_H_
#define FLOCKFORK_H_

#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>
#include <sys/uio.h>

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
  FF_MEMBER_SUCCEEDED, /* Final: committed a result, or exited with status 0. */
  /* Final: out of attempts, lost its page source, was killed, or was ended with its task queue. */
  FF_MEMBER_FAILED,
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
 *   -EAGAIN     fewer than min_clone_count hosts had room within timeout_ms, or this host is
 *               draining
 *   -ETIMEDOUT  timeout_ms expired for another reason
 *   -ENOTSUP    the process holds state that cannot be forked; the error text names it
 * The call outlasts timeout_ms while the outcome of that write is unknown, and by up to 2 s if the
 * daemon does not answer.
 *
 * If a clone crashes, exits with a non-zero status or loses its host before it commits a result,
 * it starts again from this call under the same ID. Its siblings are unaffected. A crash with a
 * task, and a host loss with FF_FORK_ELASTIC, do not count against max_attempts. A host can run
 * clones of several forks. */
int ff_fork(const ff_fork_options* options, ff_cluster** cluster);

/* A clone's standard output is its result, and is committed when it exits with status 0. */
#define FF_FORK_STDOUT_IS_RESULT 1U
/* No second host copies the image, so clones that lack pages fail if the parent's host is lost.
 * Saves that transfer for a job that cannot outlive its parent. */
#define FF_FORK_NO_STANDBY 2U
/* Accepts descriptors that cannot be forked. In a clone, a file that is open for appending becomes
 * its log. Writes fail on the others, and so do reads, except from files of up to 256 MiB. */
#define FF_FORK_DETACH_DESCRIPTORS 4U
/* For clones that claim tasks. The call returns in the parent right after the capture, with an
 * empty clone list. The fork then waits in the pool's queue for as long as its task queue lives,
 * starts once min_clone_count hosts are free, and grows to clone_count. timeout_ms bounds the
 * capture and each attempt to start. If the fork is aborted, the task calls fail with the reason.
 * ff_get_clone_ids returns the clones so far, and ff_wait_barrier returns -EINVAL.
 */
#define FF_FORK_ELASTIC 8U
/* The clones are copies of a short-lived fork(2) child, so only the calling thread continues in
 * them, and the parent runs its pthread_atfork handlers. With FF_FORK_DETACH_DESCRIPTORS, whatever
 * that child shares with the parent is detached too: transfers fail on all inherited pipes, socket
 * pairs and eventfds, and shared memory is read-only, except for POSIX named semaphores. */
#define FF_FORK_CALLING_THREAD 16U
/* The call uses the attribute is_cancelled. */
#define FF_FORK_CANCELLABLE 32U
/* Clones keep the process ID, as they always do if the parent has other threads than the workers of
 * OpenBLAS. They run no pthread_atfork handler, except one that only marks a random generator for
 * a new seed. With FF_FORK_CALLING_THREAD, the result is -EINVAL. */
#define FF_FORK_KEEP_PROCESS_ID 128U

/* ff_fork with a bitwise OR of FF_FORK_* flags. */
int ff_fork_with_flags(const ff_fork_options* options, uint32_t flags, ff_cluster** cluster);

/* Pauses and captures the process as ff_fork does, and discards the result. Returns 0, or 1 if
 * clones would get the mounts of the caller's container instead of their hosts'. -ENOTSUP means
 * that ff_fork would fail in the same way, which a program can so learn before it loads its data.
 */
int ff_check_fork(void);

/* Makes every clone of every later fork call `hook` just before ff_fork returns, for example to
 * reseed a random generator. Hooks run on the forking thread, in order of registration. */
typedef void (*ff_clone_hook)(uint32_t clone_id, void* context);
int ff_register_clone_hook(ff_clone_hook hook, void* context);

/* Frees the handle; NULL is ignored. The clones go on running and fetching pages, even after the
 * parent has exited. No other call may use the handle. */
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
 * less than clone_count. It is the same in all members, and constant unless the fork is elastic. */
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
 * stays queued while etcd is unreachable; the call can then exceed its timeout by a second. Without
 * a timeout, it returns -EHOSTDOWN once no message can arrive: every other member has failed or
 * exited, or the parent has, and the remaining clones only wait in such calls. */
ssize_t ff_receive_message(ff_cluster* cluster, uint32_t* source_id, void* buffer, size_t capacity,
                           int timeout_ms);

/* The same for a member that divides a wait without a timeout into several short calls. */
ssize_t ff_poll_message(ff_cluster* cluster, uint32_t* source_id, void* buffer, size_t capacity,
                        int timeout_ms);

/* ff_receive_message without etcd, so that it can return a message of a superseded attempt. */
ssize_t ff_receive_unfenced_message(ff_cluster* cluster, uint32_t* source_id, void* buffer,
                                    size_t capacity, int timeout_ms);

/* The n-th call returns when all members, the parent included, have made their n-th call, or with
 * -EHOSTDOWN when a member became final without making it. A call that timed out does not count:
 * the next one waits for the same barrier. A restarted clone does not wait at completed barriers.
 * Once all members have tried this barrier, a fault can leave the outcome of a call unknown. Only
 * then does it outlast its timeout, until the daemon and etcd answer. */
int ff_wait_barrier(ff_cluster* cluster, int timeout_ms);

/* The same for a member that waits in several short calls: after -ETIMEDOUT it can stay at the
 * barrier. It must repeat the call, or give up with a call of ff_wait_barrier that times out. */
int ff_poll_barrier(ff_cluster* cluster, int timeout_ms);

/* ---- Tasks ----
 * Tasks spread work over the clones of a fork as they become free. The parent receives exactly one
 * output for each task. A task can run more than once: after its clone is lost, or beside a slow
 * run of it. Outputs are not durable, since they are recomputed until the parent has received them.
 * Use ff_commit_result for data that must outlive the parent.
 */

typedef struct {
  uint64_t id;
  void* data; /* The task's input or output. The caller releases it with free(3). */
  size_t size;
} ff_task;

/* Parent only. Queues a task with at most 16 MiB of input, and returns its ID: 0, 1, 2, ...
 * Waits up to timeout_ms while unfinished tasks number 65,536 or hold 256 MiB of input. A parent
 * can submit every task before it receives any: outputs then wait on its host's disk, and this call
 * returns -ENOSPC if that is full. */
int64_t ff_submit_task(ff_cluster* cluster, const void* input, size_t size, int timeout_ms);

/* Parent only. Declares that no task follows. A later ff_submit_task returns -EPIPE. */
int ff_close_tasks(ff_cluster* cluster);

/* Clone only. Returns 1 and stores a task with its input. Returns 0 once the tasks are closed and
 * the parent has every output, or the parent has exited or closed its handle. Several threads can
 * each hold a task.
 *   -EHOSTDOWN  the tasks were lost with the parent's daemon or host */
int ff_claim_task(ff_cluster* cluster, ff_task* task, int timeout_ms);

/* Clone only. Offers at most 1 GiB as the output of a task that this attempt has claimed, or else
 * returns -EINVAL. Returns 0 also if another run's output is the one that counts. */
int ff_complete_task(ff_cluster* cluster, uint64_t task_id, const void* output, size_t size);

/* Parent only. Returns 1 and stores a task with its output, in order of completion. Returns 0 once
 * the tasks are closed and all are received. A clone may then still be running a redundant copy of
 * a task: end it with ff_kill_clones.
 *   -ECANCELED  task->id has crashed its clone max_attempts times; it counts as received. Such a
 *               crash uses up no attempt of the clone, nor of other tasks that the clone held
 *   -EHOSTDOWN  tasks remain and every clone is final */
int ff_receive_task_output(ff_cluster* cluster, ff_task* task, int timeout_ms);

/* ff_submit_task with the concatenation of `parts` as the input. */
int64_t ff_submit_task_parts(ff_cluster* cluster, const struct iovec* parts, size_t part_count,
                             int timeout_ms);

/* The run of a task that counted. Times are on the clock of the submitting host. */
typedef struct {
  uint32_t clone_id;
  uint32_t run_count; /* All runs of the task, this one included. */
  char host_name[64];
  int64_t assigned_unix_us; /* The transfer of the input began. */
  int64_t finished_unix_us; /* The output had arrived. */
  int64_t execution_us;     /* From ff_claim_task to ff_complete_task. */
} ff_task_run;

/* ff_receive_task_output that also stores *run, and reuses a buffer as getline(3) does: task->data
 * is NULL or has *capacity bytes from malloc(3), and is replaced if it is too small. The caller
 * releases it even after a failure. */
int ff_receive_task_run(ff_cluster* cluster, ff_task* task, size_t* capacity, ff_task_run* run,
                        int timeout_ms);

typedef enum {
  FF_TASK_RETURNED, /* The task is not the cause. It runs again. */
  FF_TASK_CRASHED,  /* Counts as one of the task's max_attempts crashes. */
  FF_TASK_FATAL,    /* The task is cancelled without another run. */
} ff_task_failure;

/* Clone only. Ends the run of a claimed task without an output. If that cancels the task, the
 * parent's -ECANCELED has the first 1,023 bytes of `reason` as its error text. */
int ff_fail_task(ff_cluster* cluster, uint64_t task_id, ff_task_failure failure,
                 const char* reason);

/* Clone only. Returns 1 once the output of a claimed task is no longer needed; end the run with
 * ff_fail_task or ff_complete_task then. Returns 0 once this attempt does not hold the task. */
int ff_wait_task_redundant(ff_cluster* cluster, uint64_t task_id, int timeout_ms);

/* ---- Standalone task queues ----
 * A process can open a queue without forking. Any process of the same user, on any host, can then
 * fork clones that claim their tasks from it. Those clones end with the queue. No task starts
 * while about 64 MiB of output wait for the owner, which must therefore receive while it submits.
 */

/* A field that is 0 takes its default. */
typedef struct {
  /* Selects delivery in order of task ID; -ECANCELED is still reported at once. No further task
   * starts while this many bytes of output wait for an earlier task.
   * Default: order of completion. */
  uint64_t ordered_window_bytes;
  /* ff_submit_task waits while unfinished tasks hold this much input. Default: 256 MiB. */
  uint64_t max_input_bytes;
  uint64_t flags; /* A bitwise OR of the flags below. */
} ff_task_queue_options;

/* While other forks wait for hosts, ff_claim_task returns 0 early in the idle clones of an elastic
 * fork. This flag prevents that, for clones that hold data which later tasks need. */
#define FF_TASK_QUEUE_KEEP_IDLE_CLONES 1U
/* max_input_bytes applies for each connected clone, and a quarter of it while there is none. */
#define FF_TASK_QUEUE_INPUT_LIMIT_PER_CLONE 2U

/* Can be copied to other processes and hosts. */
typedef struct {
  char host_name[64];
  uint64_t queue_id;
} ff_task_queue_address;

/* Opens a queue on this host, which lasts until ff_close_cluster(*queue) or the caller's exit. The
 * handle accepts only the parent's task calls, and inputs of up to 1 GiB. */
int ff_open_task_queue(const ff_task_queue_options* options, ff_task_queue_address* address,
                       ff_cluster** queue);

/* ff_fork_with_flags whose clones claim from the queue at `address`. */
int ff_fork_for_task_queue(const ff_fork_options* options, uint32_t flags,
                           const ff_task_queue_address* address, ff_cluster** cluster);

/* Enables ff_fork_attributes.file_time_ns. */
#define FF_FORK_FILE_TIME 256U
/* Enables ff_fork_attributes.initial_clone_count. */
#define FF_FORK_INITIAL_CLONE_COUNT 512U

/* A field that is 0 or NULL takes its default. */
typedef struct {
  uint32_t flags;            /* A bitwise OR of FF_FORK_* flags. */
  uint32_t core_count;       /* Cores that each clone's host sets aside for it. Default: 1. */
  uint64_t memory_bytes;     /* Memory of each clone and its processes, besides the shared image. */
  uint64_t queue_timeout_ms; /* How long an elastic fork waits for hosts. Default: no limit. */
  const char* label;         /* `flockfork forks` shows its first 127 bytes. */
  /* The only hosts to use, as "a,n[1-4]". Default: $FLOCKFORK_CLONE_HOSTS, the Slurm job, "all". */
  const char* clone_hosts;
  const ff_task_queue_address* task_queue; /* As in ff_fork_for_task_queue. */
  /* With FF_FORK_CALLING_THREAD, a language runtime's wrapper of fork(2). Default: fork. */
  pid_t (*fork_function)(void);
  /* With FF_FORK_CANCELLABLE, is called every 250 ms while the parent waits for hosts. If it
   * returns 1, the call fails with -EINTR, unless the fork has taken effect meanwhile. */
  int (*is_cancelled)(void);
  /* With FF_FORK_FILE_TIME, served files must be unchanged since this CLOCK_REALTIME, such as the
   * start of an earlier fork whose work this one continues. Default: the fork instant. */
  int64_t file_time_ns;
  /* With FF_FORK_INITIAL_CLONE_COUNT, an elastic fork starts at most this many clones, or
   * min_clone_count, until its tasks need more. Default: clone_count. */
  uint32_t initial_clone_count;
} ff_fork_attributes;

/* The general form of ff_fork. */
int ff_fork_with_attributes(const ff_fork_options* options, const ff_fork_attributes* attributes,
                            ff_cluster** cluster);

/* Parent only. Stores up to `capacity` bytes, without a NUL, of a text that says what a queued fork
 * waits for. Returns their number, 0 if the fork is not queued, or -ECANCELED if it was killed on
 * request. Each call reads etcd. */
ssize_t ff_get_wait_reason(const ff_cluster* cluster, char* buffer, size_t capacity);

/* Returns this host's min_free_disk_mib in bytes, which temporary files should leave free.
 * `cluster` can be a standalone task queue. */
int64_t ff_get_min_free_disk_bytes(const ff_cluster* cluster);

/* In a clone with served files or the mounts of a container, whose temporary directories can be in
 * memory: returns a descriptor of a new file without a name, on the disk of the host's /var/tmp.
 * Fails with -ENOTSUP in any other clone, which can create one itself. */
int ff_open_scratch_file(const ff_cluster* cluster);

/* Clone only. Stores up to `capacity` bytes, without a NUL, of the path of one file that the clone
 * has written and that no other member can see. Returns their number, or 0 without such a file. */
ssize_t ff_find_private_file(const ff_cluster* cluster, char* buffer, size_t capacity);

/* Tells `queue` of a fork that was made for it on another host. Otherwise it learns of that fork
 * from the first ff_claim_task, and cannot report -EHOSTDOWN if all clones fail earlier. Returns
 * -EINVAL for a fork that was not made for `queue`. */
int ff_attach_fork(ff_cluster* queue, const char* fork_id);

/* ---- Further processes ----
 *
 * A clone can start more processes of its fork on its own host, for example one for each task. Each
 * begins at the fork instant, shares the host's image, and returns from ff_fork with the clone's
 * ID. It is no member: it cannot fork, and of the calls that reach the daemon it can make only
 * ff_forbid_file_output. Its standard error is the clone's log. It ends with the clone. */

/* Clone only. Starts a process whose standard output is `stdout_fd`, and that gets a copy of
 * `channel_fd`. Returns a descriptor; closing it kills the process and its descendants.
 *   -EAGAIN  256 of the clone's processes have not ended in that way */
int ff_start_process(ff_cluster* cluster, int stdout_fd, int channel_fd);

typedef struct {
  uint64_t cpu_us;                  /* User and system time of the process and its descendants. */
  uint64_t clone_peak_memory_bytes; /* Of all the clone's processes so far, besides the image. */
} ff_process_usage;

/* Returns 0 once the process has exited with status 0 and, after ff_forbid_file_output, its
 * descendants have ended. `process_fd` is readable once there is an outcome, which is reported
 * once. On success, stores *usage unless that is NULL.
 *   -ECHILD     it has failed; the error text says how
 *   -EPERM      it has broken the rules of ff_forbid_file_output
 *   -ETIMEDOUT  it still runs */
int ff_wait_process(int process_fd, ff_process_usage* usage, int timeout_ms);

/* Returns a further process's copy of `channel_fd`, or -1 in any other process. */
int ff_get_process_channel(const ff_cluster* cluster);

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
 * starts afterwards, writes or renames a file or creates any link, since that output would stay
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
