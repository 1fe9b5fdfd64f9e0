// The libc functions that change a file through its descriptor. They tell a resident parent's
// changes from those of other processes, and complete a task's short writes.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include "base/next_definition.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"
#include "map/shim/writable_files.h"

namespace flockfork {

ssize_t InterposeWrite(int fd, const void* buffer, size_t size) FF_EXPORT_AS("write");
ssize_t InterposeVectorWrite(int fd, const iovec* parts, int part_count) FF_EXPORT_AS("writev");
ssize_t InterposePositionedWrite(int fd, const void* buffer, size_t size, off_t offset)
    FF_EXPORT_AS("pwrite");
ssize_t InterposePositionedWrite64(int fd, const void* buffer, size_t size, off_t offset)
    FF_EXPORT_AS("pwrite64") FF_ALIAS_OF("pwrite");
void* InterposeMap(void* hint, size_t size, int protection, int flags, int fd, off_t offset)
    FF_EXPORT_AS("mmap");
void* InterposeMap64(void* hint, size_t size, int protection, int flags, int fd, off_t offset)
    FF_EXPORT_AS("mmap64") FF_ALIAS_OF("mmap");
int InterposeDuplicate2(int fd, int new_fd) FF_EXPORT_AS("dup2");
int InterposeDuplicate3(int fd, int new_fd, int flags) FF_EXPORT_AS("dup3");
int InterposeCloseStream(FILE* stream) FF_EXPORT_AS("fclose");

namespace {

// Signal handlers and vfork(2) children call these, and must not need the dynamic linker's lock.
[[gnu::constructor]] void ResolveNextDefinitions() {
  GetNextDefinition<InterposeWrite>("write");
  GetNextDefinition<InterposeVectorWrite>("writev");
  GetNextDefinition<InterposeMap>("mmap");
  GetNextDefinition<InterposeDuplicate2>("dup2");
  GetNextDefinition<InterposeDuplicate3>("dup3");
}

// A full disk first gives a short count, which some programs ignore. Only the write of the rest
// gets ENOSPC, which the daemon counts. At RLIMIT_FSIZE, that write would raise SIGXFSZ.
bool NeedsCompletion(int fd) {
  struct stat status {};
  rlimit limit{};
  return HasTaskLog() && fstat(fd, &status) == 0 && S_ISREG(status.st_mode) &&
         getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
         (limit.rlim_cur == RLIM_INFINITY || std::cmp_less(status.st_size, limit.rlim_cur));
}

// Continues a write of `parts` that has returned `result`. `write_part` also receives the number of
// bytes that precede its buffer.
template <typename WritePart>
ssize_t CompleteWrite(int fd, ssize_t result, const iovec* parts, int part_count,
                      WritePart write_part) {
  if (result <= 0) return result;
  size_t written_bytes = result;
  size_t part_offset = 0;
  for (const iovec* part = parts; part != parts + part_count; part_offset += part++->iov_len) {
    while (written_bytes < part_offset + part->iov_len) {
      const size_t skipped_bytes = written_bytes - part_offset;
      const ssize_t count = NeedsCompletion(fd)
                                ? write_part(static_cast<char*>(part->iov_base) + skipped_bytes,
                                             part->iov_len - skipped_bytes, written_bytes)
                                : 0;
      if (count <= 0) return static_cast<ssize_t>(written_bytes);
      written_bytes += count;
    }
  }
  return static_cast<ssize_t>(written_bytes);
}

ssize_t CompleteSequentialWrite(int fd, ssize_t result, const iovec* parts, int part_count) {
  return CompleteWrite(fd, result, parts, part_count, [fd](char* rest, size_t size, size_t) {
    return GetNextDefinition<InterposeWrite>("write")(fd, rest, size);
  });
}

}  // namespace

ssize_t InterposeWrite(int fd, const void* buffer, size_t size) {
  RecordDescriptorChange(fd);
  const ssize_t result = GetNextDefinition<InterposeWrite>("write")(fd, buffer, size);
  const iovec part{const_cast<void*>(buffer), size};
  return CompleteSequentialWrite(fd, result, &part, 1);
}

ssize_t InterposeVectorWrite(int fd, const iovec* parts, int part_count) {
  RecordDescriptorChange(fd);
  const ssize_t result = GetNextDefinition<InterposeVectorWrite>("writev")(fd, parts, part_count);
  return CompleteSequentialWrite(fd, result, parts, part_count);
}

// SQLite writes with this function.
ssize_t InterposePositionedWrite(int fd, const void* buffer, size_t size, off_t offset) {
  if (HasOpenedDatabase()) CallShim([fd](Shim& shim) { shim.InterceptWrite(fd); });
  RecordDescriptorChange(fd);
  const auto write_part = [=](const void* rest, size_t rest_size, size_t written_bytes) {
    return GetNextDefinition<InterposePositionedWrite>("pwrite")(
        fd, rest, rest_size, offset + static_cast<off_t>(written_bytes));
  };
  const iovec part{const_cast<void*>(buffer), size};
  return CompleteWrite(fd, write_part(buffer, size, 0), &part, 1, write_part);
}

void* InterposeMap(void* hint, size_t size, int protection, int flags, int fd, off_t offset) {
  if ((protection & PROT_WRITE) != 0 && (flags & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED) {
    RecordDescriptorChange(fd);
  }
  return GetNextDefinition<InterposeMap>("mmap")(hint, size, protection, flags, fd, offset);
}

// The standard streams write without these interposers.
int InterposeDuplicate2(int fd, int new_fd) {
  if (new_fd == STDOUT_FILENO || new_fd == STDERR_FILENO) RecordDescriptorChange(fd);
  return GetNextDefinition<InterposeDuplicate2>("dup2")(fd, new_fd);
}

int InterposeDuplicate3(int fd, int new_fd, int flags) {
  if (new_fd == STDOUT_FILENO || new_fd == STDERR_FILENO) RecordDescriptorChange(fd);
  return GetNextDefinition<InterposeDuplicate3>("dup3")(fd, new_fd, flags);
}

int InterposeCloseStream(FILE* stream) {
  RecordStreamClose(stream);
  return GetNextDefinition<InterposeCloseStream>("fclose")(stream);
}

#define FF_INTERPOSE_CHANGE(name, fd_parameter)                                                  \
  namespace name##_interposer {                                                                  \
    Word ForwardCall(Word, Word, Word, Word, Word, Word) FF_EXPORT_AS(#name);                    \
    Word ForwardCall(Word first, Word second, Word third, Word fourth, Word fifth, Word sixth) { \
      RecordDescriptorChange(static_cast<int>(fd_parameter));                                    \
      return GetNextDefinition<ForwardCall>(#name)(first, second, third, fourth, fifth, sixth);  \
    }                                                                                            \
  }

FF_INTERPOSE_CHANGE(copy_file_range, third)
FF_INTERPOSE_CHANGE(fallocate, first)
FF_INTERPOSE_CHANGE(fallocate64, first)
FF_INTERPOSE_CHANGE(fchmod, first)
FF_INTERPOSE_CHANGE(fchown, first)
FF_INTERPOSE_CHANGE(fdopen, first)
FF_INTERPOSE_CHANGE(fremovexattr, first)
FF_INTERPOSE_CHANGE(fsetxattr, first)
FF_INTERPOSE_CHANGE(ftruncate, first)
FF_INTERPOSE_CHANGE(ftruncate64, first)
FF_INTERPOSE_CHANGE(futimens, first)
FF_INTERPOSE_CHANGE(futimes, first)
FF_INTERPOSE_CHANGE(posix_fallocate, first)
FF_INTERPOSE_CHANGE(posix_fallocate64, first)
FF_INTERPOSE_CHANGE(pwritev, first)
FF_INTERPOSE_CHANGE(pwritev2, first)
FF_INTERPOSE_CHANGE(pwritev64, first)
FF_INTERPOSE_CHANGE(pwritev64v2, first)
FF_INTERPOSE_CHANGE(sendfile, first)
FF_INTERPOSE_CHANGE(sendfile64, first)
FF_INTERPOSE_CHANGE(splice, third)

// These end a stream's write mode.
#define FF_INTERPOSE_FLUSH(name)                                           \
  namespace name##_interposer {                                            \
    Word ForwardCall(FILE*, Word, Word) FF_EXPORT_AS(#name);               \
    Word ForwardCall(FILE* stream, Word second, Word third) {              \
      RecordStreamFlush(stream);                                           \
      return GetNextDefinition<ForwardCall>(#name)(stream, second, third); \
    }                                                                      \
  }

FF_INTERPOSE_FLUSH(fflush)
FF_INTERPOSE_FLUSH(fseek)
FF_INTERPOSE_FLUSH(fseeko)
FF_INTERPOSE_FLUSH(fseeko64)
FF_INTERPOSE_FLUSH(fsetpos)
FF_INTERPOSE_FLUSH(fsetpos64)
FF_INTERPOSE_FLUSH(rewind)

}  // namespace flockfork
