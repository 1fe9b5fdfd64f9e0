// bwa mem breaks ties by a read's ordinal number in the whole input. It counts the reads in a
// structure on its main thread's stack, which is complete when it starts its first thread.
#pragma once

#include "base/status.h"
#include "protocol/map/channel_protocol.h"

namespace flockfork {

// Call it on the main thread of a task's process.
void RequestReadNumbering(const channel_protocol::ReadNumbering& numbering);

// These two are called before a thread is created, and after one has been joined.
void SetReadCounterIfRequested();
void RecordReadCounter();

// Fails unless the counter was found, and the program has added the task's reads to it.
absl::Status CheckReadCounter();

}  // namespace flockfork
