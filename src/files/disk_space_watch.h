// Counts the times at which a disk was found so full that a write could get ENOSPC. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

namespace flockfork {

uint64_t GetFullDiskCount();

// These raise that count if the disk is full. Call one before deleting files.
void SampleDiskSpace(int fd);
void SampleDiskSpace(const std::filesystem::path& path);

// Samples the disk of `path` every few milliseconds, until the result is destroyed.
std::shared_ptr<void> WatchDiskSpace(const std::filesystem::path& path);

}  // namespace flockfork
