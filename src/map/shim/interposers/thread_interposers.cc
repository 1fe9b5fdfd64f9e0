#include "map/shim/read_counter.h"
#include "map/shim/runtime/symbol_export.h"

namespace flockfork {

Word InterposeCreateThread(Word thread, Word attributes, Word function, Word argument)
    FF_EXPORT_AS("pthread_create");
Word InterposeJoinThread(Word thread, Word result) FF_EXPORT_AS("pthread_join");

Word InterposeCreateThread(Word thread, Word attributes, Word function, Word argument) {
  static auto* const next_create = FindNextDefinition<GenericFunction>("pthread_create");
  SetReadCounterIfRequested();
  return next_create(thread, attributes, function, argument, 0);
}

Word InterposeJoinThread(Word thread, Word result) {
  static auto* const next_join = FindNextDefinition<GenericFunction>("pthread_join");
  const Word error_number = next_join(thread, result, 0, 0, 0);
  RecordReadCounter();
  return error_number;
}

}  // namespace flockfork
