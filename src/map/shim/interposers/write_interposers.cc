// SQLite writes with pwrite(2), which tells a resident parent's changes from those of others.
#include "base/next_definition.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/runtime/symbol_export.h"
#include "map/shim/shim.h"

namespace flockfork {

ssize_t InterposePositionedWrite(int fd, const void* buffer, size_t size, off_t offset)
    FF_EXPORT_AS("pwrite");
ssize_t InterposePositionedWrite64(int fd, const void* buffer, size_t size, off_t offset)
    FF_EXPORT_AS("pwrite64") FF_ALIAS_OF("pwrite");

ssize_t InterposePositionedWrite(int fd, const void* buffer, size_t size, off_t offset) {
  if (HasOpenedDatabase()) CallShim([fd](Shim& shim) { shim.InterceptWrite(fd); });
  return GetNextDefinition<InterposePositionedWrite>("pwrite")(fd, buffer, size, offset);
}

}  // namespace flockfork
