#pragma once

#include <sys/types.h>

#include <memory>

#include "base/time.h"
#include "checkpoint/byte_source.h"
#include "checkpoint/files/source_file.h"

namespace flockfork {

// Returns `bytes`, which are valid only while `file` is unchanged, with a check after each read.
// DataLoss: the file has changed. Reads of a remote file go through MakeTimedSource.
std::shared_ptr<ByteSource> MakeCheckedSource(std::shared_ptr<ByteSource> bytes,
                                              std::shared_ptr<SourceFile> file, uid_t uid);

// Returns `bytes`, behind MakeTimedSource if `file` is remote.
std::shared_ptr<ByteSource> LimitRemoteReadTime(std::shared_ptr<ByteSource> bytes,
                                                const SourceFile& file, uid_t uid);

// Returns `bytes` with reads that run on a BlockingWorker of user `uid`. After a timeout, reads
// fail with Unavailable until the abandoned one has returned. `path` is for messages.
std::shared_ptr<ByteSource> MakeTimedSource(std::shared_ptr<ByteSource> bytes, std::string path,
                                            uid_t uid, Duration timeout);

}  // namespace flockfork
