// A detached process that deletes the command's temporary files after the command has ended, also
// by SIGKILL. All functions but StartCleanupProcess are thread-safe, and do nothing without it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <utility>

namespace flockfork {

// The calling process must have one thread at the first call. After a failure, the files only stay.
void StartCleanupProcess();

// Has the entry that is now at `path` deleted recursively, unless another has replaced it by then.
void ScheduleCleanup(const std::filesystem::path& path);

// Has `function`, which is part of the executable, called with `argument`.
using CleanupFunction = void (*)(const std::string& argument);
void ScheduleCleanupCall(const std::string& key, CleanupFunction function,
                         const std::string& argument);

// Has `condition` called first of all, since the command's caller goes on at once. If it is true,
// `function` follows once all other actions have freed their space. The cleanup process keeps a
// duplicate of `fd` until then.
using DescriptorCondition = bool (*)(const std::string& path, int fd);
using ContentVersion = std::pair<uint64_t, int64_t>;
using DescriptorFunction = void (*)(const std::string& path, int fd, ContentVersion version);
void ScheduleDescriptorCall(DescriptorCondition condition, DescriptorFunction function,
                            const std::string& path, int fd, ContentVersion version);

// `key` is a path of ScheduleCleanup or ScheduleDescriptorCall, or a key of ScheduleCleanupCall.
void CancelCleanup(const std::string& key);

}  // namespace flockfork
