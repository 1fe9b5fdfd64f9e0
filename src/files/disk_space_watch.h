// Counts the times at which a disk was found so full that a write could get ENOSPC. Thread-safe.
#pragma once

#include <sys/statvfs.h>

#include <cstdint>
#include <filesystem>
#include <memory>

namespace flockfork {

// A disk with fewer free bytes counts as full.
uint64_t GetFullDiskMargin(const struct statvfs& space);

uint64_t GetFullDiskCount();

// These raise that count if the disk is full. Call one before deleting files.
void SampleDiskSpace(int fd);
void SampleDiskSpace(const std::filesystem::path& path);

// The same for the quota of a Btrfs subvolume, which statvfs(3) does not show. It briefly allocates
// space in the directory.
void SampleSubvolumeQuota(int directory_fd);

// Samples the disk of `path` every few milliseconds, until the result is destroyed.
std::shared_ptr<void> WatchDiskSpace(const std::filesystem::path& path);

}  // namespace flockfork
