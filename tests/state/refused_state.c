/* Creates the state that the first argument names, expects -ENOTSUP, and prints the message. The
 * second argument, "clone" or "descendant", moves that into a clone or its fork(2) child.
 * With "calling_thread", the fork has FF_FORK_CALLING_THREAD. */
#include <linux/landlock.h>
#include <linux/userfaultfd.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "seccomp_filter.h"

static atomic_int waiting_tid;

static void open_output_file(void) { EXPECT(open("output", O_WRONLY | O_CREAT, 0644) >= 0); }

static void map_output_file(void) {
  write_pattern_file("output", kPageSize, 1);
  const int fd = open("output", O_RDWR);
  map_memory(kPageSize, MAP_SHARED, fd);
  close(fd);
}

static void open_external_pipe(void) {
  int fds[2];
  EXPECT(pipe(fds) == 0);
  char byte = 0;
  if (fork() == 0) _exit(close(fds[1]) + (int)read(fds[0], &byte, 1));
  close(fds[0]);
}

static void open_socket(void) { EXPECT(socket(AF_INET, SOCK_STREAM, 0) >= 0); }

static void queue_datagram(void) {
  int fds[2];
  EXPECT(socketpair(AF_UNIX, SOCK_DGRAM, 0, fds) == 0 && write(fds[0], "x", 1) == 1);
}

static void queue_empty_datagram(void) {
  int fds[2];
  EXPECT(socketpair(AF_UNIX, SOCK_DGRAM, 0, fds) == 0 && send(fds[0], "", 0, 0) == 0);
}

static void open_private_proc_file(void) {
  EXPECT(open("/proc/self/io", O_RDONLY) >= 0 && setuid(54321) == 0);
}

static void open_deleted_directory(void) {
  EXPECT(mkdir("directory", 0755) == 0 && open("directory", O_RDONLY) >= 0 &&
         rmdir("directory") == 0);
}

static void open_asynchronous_pipe(void) {
  int fds[2];
  EXPECT(pipe(fds) == 0 && signal(SIGIO, SIG_IGN) != SIG_ERR);
  EXPECT(fcntl(fds[0], F_SETOWN, getpid()) == 0 && fcntl(fds[0], F_SETFL, O_ASYNC) == 0);
}

static void open_thread_file(void) { EXPECT(open("/proc/thread-self/stat", O_RDONLY) >= 0); }

static void open_inotify(void) { EXPECT(inotify_init() >= 0); }

static void open_terminal(void) { EXPECT(posix_openpt(O_RDWR | O_NOCTTY) >= 0); }

static void watch_closed_descriptor(void) {
  const int epoll_fd = epoll_create1(0);
  const int fd = eventfd(0, 0);
  EXPECT(epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {0}}) == 0);
  EXPECT(dup(fd) >= 0 && close(fd) == 0);
}

static void* register_with_pager(uint64_t features, int mapping_flags) {
  const int fd = (int)syscall(SYS_userfaultfd, 0);
  struct uffdio_api api = {.api = UFFD_API, .features = features};
  EXPECT(ioctl(fd, UFFDIO_API, &api) == 0);
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    struct uffd_msg event;
    for (int newest_fd = fd; read(newest_fd, &event, sizeof event) > 0;) {
      newest_fd = (int)event.arg.fork.ufd; /* The snapshot forks too. */
    }
    _exit(1);
  }
  void* page = map_memory(kPageSize, mapping_flags, -1);
  struct uffdio_register request = {.range = {(uintptr_t)page, kPageSize},
                                    .mode = UFFDIO_REGISTER_MODE_MISSING};
  EXPECT(ioctl(fd, UFFDIO_REGISTER, &request) == 0 && close(fd) == 0);
  return page;
}

static void register_with_fork_events(void) {
  register_with_pager(UFFD_FEATURE_EVENT_FORK, MAP_PRIVATE);
}

static void register_without_fork_events(void) { register_with_pager(0, MAP_PRIVATE); }

static void register_shared_memory(void) { register_with_pager(0, MAP_SHARED); }

static void register_inaccessible_memory(void) {
  EXPECT(mprotect(register_with_pager(0, MAP_PRIVATE), kPageSize, PROT_NONE) == 0);
}

/* Unmaps `page` as soon as the pause ends, which the interrupted write's partial count shows. */
static void* unmap_after_pause(void* page) {
  int fds[2];
  EXPECT(pipe(fds) == 0);
  void* buffer = map_memory(kMebibyte, MAP_PRIVATE, -1);
  waiting_tid = gettid();
  EXPECT(write(fds[1], buffer, kMebibyte) < kMebibyte && munmap(page, kPageSize) == 0);
  return NULL;
}

static void register_memory_that_is_unmapped_after_pause(void) {
  start_thread(unmap_after_pause, register_with_pager(0, MAP_PRIVATE));
  wait_until_thread_sleeps(&waiting_tid);
}

static void open_many_descriptors(void) {
  struct rlimit limit;
  EXPECT(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  EXPECT(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  for (int index = 0; index < 4096; ++index) EXPECT(dup(STDERR_FILENO) >= 0);
}

static void create_many_mappings(void) {
  for (int index = 0; index < 61000; ++index) {
    const int protection = index % 2 == 0 ? PROT_NONE : PROT_READ;
    EXPECT(mmap(NULL, kPageSize, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
  }
}

static void* wait_forever(void* argument) { return pause() == 0 ? argument : NULL; }

static void start_many_threads(void) {
  for (int index = 0; index < 4096; ++index) start_thread(wait_forever, NULL);
}

static void install_notifying_filter(void) { install_filter(SYS_uname, SECCOMP_RET_USER_NOTIF, 0); }

static void enter_landlock_domain(void) {
  const uint64_t handled_rights = LANDLOCK_ACCESS_FS_WRITE_FILE;
  const long fd = syscall(SYS_landlock_create_ruleset, &handled_rights, sizeof handled_rights, 0);
  EXPECT(syscall(SYS_landlock_restrict_self, fd, 0) == 0 && close((int)fd) == 0);
}

static void enter_landlock_domain_with_no_new_privs(void) {
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  enter_landlock_domain();
}

static void enter_landlock_domain_and_filter_its_calls(void) {
  enter_landlock_domain();
  install_filter(SYS_landlock_create_ruleset, SECCOMP_RET_ERRNO | ENOSYS, 0);
}

static void (*install_thread_filters)(void);

static void* wait_in_landlock_domain(void* has_no_new_privs) {
  if (*(bool*)has_no_new_privs) EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  enter_landlock_domain();
  if (install_thread_filters != NULL) install_thread_filters();
  waiting_tid = gettid();
  return wait_forever(NULL);
}

static void start_landlock_thread_with(bool has_no_new_privs) {
  start_thread(wait_in_landlock_domain, &has_no_new_privs);
  wait_until_thread_sleeps(&waiting_tid);
}

static void start_landlock_thread(void) { start_landlock_thread_with(true); }

static void start_privileged_landlock_thread(void) { start_landlock_thread_with(false); }

static void forge_kcmp(void) { install_filter(SYS_kcmp, SECCOMP_RET_ERRNO, 0); }

static void deny_clone(void) { install_filter(SYS_clone, SECCOMP_RET_ERRNO | EPERM, 0); }

static void start_landlock_thread_that_forges_kcmp(void) {
  install_thread_filters = forge_kcmp;
  start_landlock_thread();
}

static void start_landlock_thread_that_denies_clone(void) {
  install_thread_filters = deny_clone;
  start_landlock_thread();
}

/* The change of user makes the process not dumpable. */
static void start_landlock_thread_as_other_user(void) {
  EXPECT(setuid(54321) == 0);
  start_landlock_thread();
}

/* The daemon's socket is visible in the new root directory, which is not a mount point. */
static void change_root(void) {
  EXPECT(unshare(CLONE_NEWNS) == 0 && mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) == 0);
  EXPECT(mknod("socket", S_IFREG, 0) == 0);
  EXPECT(mount(getenv("FLOCKFORK_SOCKET"), "socket", NULL, MS_BIND, NULL) == 0);
  EXPECT(chroot(".") == 0 && setenv("FLOCKFORK_SOCKET", "/socket", 1) == 0);
}

static void keep_saved_user_id(void) { EXPECT(setresuid(54321, 54321, 0) == 0); }

static const struct {
  const char* name;
  void (*create)(void);
} kCases[] = {
    {"output_file", open_output_file},
    {"output_mapping", map_output_file},
    {"external_pipe", open_external_pipe},
    {"socket", open_socket},
    {"unread_datagram", queue_datagram},
    {"empty_datagram", queue_empty_datagram},
    {"private_proc_file", open_private_proc_file},
    {"deleted_directory", open_deleted_directory},
    {"asynchronous_pipe", open_asynchronous_pipe},
    {"thread_file", open_thread_file},
    {"inotify", open_inotify},
    {"terminal", open_terminal},
    {"stale_epoll_target", watch_closed_descriptor},
    {"external_pager", register_with_fork_events},
    {"external_pager_without_fork_events", register_without_fork_events},
    {"external_pager_of_shared_memory", register_shared_memory},
    {"external_pager_of_inaccessible_memory", register_inaccessible_memory},
    {"external_pager_with_racing_thread", register_memory_that_is_unmapped_after_pause},
    {"many_descriptors", open_many_descriptors},
    {"many_mappings", create_many_mappings},
    {"many_threads", start_many_threads},
    {"seccomp_supervisor", install_notifying_filter},
    {"landlock", enter_landlock_domain_with_no_new_privs},
    {"privileged_landlock", enter_landlock_domain},
    {"filtered_landlock", enter_landlock_domain_and_filter_its_calls},
    {"landlock_thread", start_landlock_thread},
    {"privileged_landlock_thread", start_privileged_landlock_thread},
    {"landlock_thread_not_dumpable", start_landlock_thread_as_other_user},
    {"landlock_thread_forged_success", start_landlock_thread_that_forges_kcmp},
    {"landlock_thread_forged_error", start_landlock_thread_that_denies_clone},
    {"chroot", change_root},
    {"saved_user_id", keep_saved_user_id},
};

static void* wait_at_barrier(void* barrier) {
  pthread_barrier_wait(barrier);
  return NULL;
}

static const char* case_name;
static uint32_t fork_flags;

static void expect_refusal(void) {
  for (size_t index = 0; index < sizeof kCases / sizeof kCases[0]; ++index) {
    if (strcmp(case_name, kCases[index].name) == 0) kCases[index].create();
  }
  pthread_barrier_t barrier;
  pthread_barrier_init(&barrier, NULL, 2);
  const pthread_t thread = start_thread(wait_at_barrier, &barrier);
  ff_cluster* cluster = NULL;
  EXPECT(ff_fork_with_flags(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, fork_flags,
                            &cluster) == -ENOTSUP);
  EXPECT(puts(ff_get_last_error()) >= 0 && fflush(stdout) == 0);
  pthread_barrier_wait(&barrier);
  EXPECT(pthread_join(thread, NULL) == 0);
}

static void* expect_refusal_after_exit(void* main_thread) {
  EXPECT(pthread_join(*(pthread_t*)main_thread, NULL) == 0);
  for (char text[1024] = ""; strstr(text, ") Z ") == NULL;) {
    read_text_file("/proc/self/stat", text, sizeof text);
  }
  expect_refusal();
  exit(0);
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count >= 2);
  case_name = arguments[1];
  if (strcmp(case_name, "exited_main_thread") == 0) {
    static pthread_t main_thread;
    main_thread = pthread_self();
    start_thread(expect_refusal_after_exit, &main_thread);
    pthread_exit(NULL);
  }
  ff_cluster* cluster = NULL;
  if (argument_count > 2 && strcmp(arguments[2], "calling_thread") == 0) {
    fork_flags = FF_FORK_CALLING_THREAD;
  }
  if (argument_count > 2 && fork_flags == 0 && fork_clones(1, &cluster) == 0) {
    expect_clones_succeed(cluster);
  } else if (argument_count > 2 && strcmp(arguments[2], "descendant") == 0) {
    EXPECT(run_in_child(expect_refusal) == 0);
  } else {
    expect_refusal();
  }
}
