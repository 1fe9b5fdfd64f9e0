// Whether a host's CPU and kernel can run an image.
#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <map>
#include <span>
#include <string>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Returns what this host offers.
proto::Platform DetectPlatform();

// Returns what an image of the local process `pid` requires: this host's platform, reduced to the
// common features if the process was started with GetCommonFeatureEnvironment.
absl::StatusOr<proto::Platform> GetGuestPlatform(pid_t pid);

// Returns FailedPrecondition with the reason if `host` cannot run `image`.
absl::Status CheckPlatformCompatible(const proto::Platform& image, const proto::Platform& host);

// Returns environment variables that restrict glibc, OpenSSL and NumPy in a new process to the CPU
// features that all of `hosts` have. Append the value of GLIBC_TUNABLES to an existing one with a
// colon. A program that executes CPUID itself still sees every feature.
std::map<std::string, std::string> GetCommonFeatureEnvironment(
    std::span<const proto::Platform> hosts);

}  // namespace flockfork
