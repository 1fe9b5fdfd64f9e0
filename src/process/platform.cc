#include "process/platform.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/sha.h>
#include <sys/utsname.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "process/vdso.h"
#include "process/xsave_area.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr char kFeaturesVariable[] = "FLOCKFORK_CPU_FEATURES";

// An instruction set extension that a program may select at start-up. Other flags of /proc/cpuinfo
// concern only the kernel, and differ between otherwise equal hosts.
struct CpuFeature {
  const char* name;
  const char* glibc_name = nullptr;  // In the tunable glibc.cpu.hwcaps.
  const char* numpy_name = nullptr;  // In NPY_DISABLE_CPU_FEATURES.
  // Bit of OPENSSL_ia32cap: CPUID.1:ECX from 32, CPUID.7:EBX from 64, CPUID.7:ECX from 96.
  int openssl_bit = -1;
};

constexpr CpuFeature kCpuFeatures[] = {
    {"abm", "LZCNT"},
    {"adx", nullptr, nullptr, 64 + 19},
    {"aes", nullptr, nullptr, 32 + 25},
    {"amx_bf16"},
    {"amx_int8"},
    {"amx_tile"},
    {"avx", "AVX", "AVX", 32 + 28},
    {"avx2", "AVX2", "AVX2", 64 + 5},
    {"avx512_bf16"},
    {"avx512_bitalg", nullptr, "AVX512_ICL"},
    {"avx512_fp16"},
    {"avx512_vbmi2", nullptr, "AVX512_ICL"},
    {"avx512_vnni", nullptr, "AVX512_CLX"},
    {"avx512_vp2intersect"},
    {"avx512_vpopcntdq", nullptr, "AVX512_ICL"},
    {"avx512bw", "AVX512BW", "AVX512_SKX", 64 + 30},
    {"avx512cd", "AVX512CD", "AVX512CD"},
    {"avx512dq", "AVX512DQ", "AVX512_SKX", 64 + 17},
    {"avx512f", "AVX512F", "AVX512F", 64 + 16},
    {"avx512ifma", nullptr, "AVX512_CNL", 64 + 21},
    {"avx512vbmi", nullptr, "AVX512_CNL"},
    {"avx512vl", "AVX512VL", "AVX512_SKX", 64 + 31},
    {"avx_vnni"},
    {"bmi1", "BMI1", nullptr, 64 + 3},
    {"bmi2", "BMI2", nullptr, 64 + 8},
    {"clflushopt"},
    {"clwb"},
    {"cx16"},
    {"f16c", nullptr, "F16C"},
    {"fma", "FMA", "FMA3"},
    {"fma4", "FMA4"},
    {"fsgsbase"},
    {"gfni"},
    {"movbe", "MOVBE", nullptr, 32 + 22},
    {"pclmulqdq", nullptr, nullptr, 32 + 1},
    {"pni"},
    {"popcnt", "POPCNT", "POPCNT"},
    {"rdpid"},
    {"rdrand", nullptr, nullptr, 32 + 30},
    {"rdseed", nullptr, nullptr, 64 + 18},
    {"rdtscp"},
    {"rtm", "RTM"},
    {"sha_ni", nullptr, nullptr, 64 + 29},
    {"sse4_1", "SSE4_1", "SSE41"},
    {"sse4_2", "SSE4_2", "SSE42"},
    {"sse4a"},
    {"ssse3", "SSSE3", "SSSE3", 32 + 9},
    {"vaes", nullptr, nullptr, 96 + 9},
    {"vpclmulqdq", nullptr, nullptr, 96 + 10},
    {"xsavec", "XSAVEC"},
};

template <typename Names>
bool ContainsName(const Names& names, absl::string_view name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

std::string ReadCpuFlags() {
  std::ifstream cpuinfo("/proc/cpuinfo");
  std::string line;
  while (std::getline(cpuinfo, line) && !line.starts_with("flags")) {
  }
  return line;
}

// The guest holds pointers into the vDSO, whose code finds its data pages at fixed distances.
std::string ComputeVdsoDigest() {
  std::string contents = RemoveVdsoCode(GetVdsoImage());
  for (const ProcMapping& mapping : GetKernelMappings()) {
    absl::StrAppend(&contents, mapping.name, mapping.range.size_bytes);
  }
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(contents.data()), contents.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

// Returns the major and minor number.
std::pair<uint64_t, uint64_t> ParseKernelVersion(const proto::Platform& platform) {
  char* end = nullptr;
  const uint64_t major = std::strtoul(platform.kernel_release().c_str(), &end, 10);
  return {major, *end == '.' ? std::strtoul(end + 1, nullptr, 10) : 0};
}

proto::Platform ProbePlatform() {
  proto::Platform platform;
  const std::string flag_line = ReadCpuFlags();
  const std::vector<absl::string_view> flags = SplitWords(flag_line);
  for (const CpuFeature& feature : kCpuFeatures) {
    if (ContainsName(flags, feature.name)) platform.add_cpu_features(feature.name);
  }
  platform.set_xsave_layout(DescribeXsaveLayout());
  platform.set_vdso_digest(ComputeVdsoDigest());
  utsname system{};
  uname(&system);
  platform.set_kernel_release(system.release);
  return platform;
}

}  // namespace

proto::Platform DetectPlatform() {
  static const auto* const platform = new proto::Platform(ProbePlatform());
  return *platform;
}

absl::StatusOr<proto::Platform> GetGuestPlatform(pid_t pid) {
  proto::Platform platform = DetectPlatform();
  // It is unreadable once the main thread has exited, which the capture refuses by name.
  const std::string environment = ReadProcFile(pid, "environ").value_or("");
  const std::string prefix = absl::StrCat(kFeaturesVariable, "=");
  for (absl::string_view variable : absl::StrSplit(environment, '\0')) {
    if (!absl::ConsumePrefix(&variable, prefix)) continue;
    const std::vector<absl::string_view> common_features = absl::StrSplit(variable, ',');
    auto& features = *platform.mutable_cpu_features();
    const auto is_masked = [&](const std::string& name) {
      return !ContainsName(common_features, name);
    };
    features.erase(std::remove_if(features.begin(), features.end(), is_masked), features.end());
    platform.clear_xsave_layout();
  }
  return platform;
}

absl::Status CheckPlatformCompatible(const proto::Platform& image, const proto::Platform& host) {
  constexpr char kAdvice[] = "start the parent with the pool's common CPU features";
  std::vector<std::string> missing_features;
  for (const std::string& name : image.cpu_features()) {
    if (!ContainsName(host.cpu_features(), name)) missing_features.push_back(name);
  }
  if (!missing_features.empty()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("its CPU lacks %s; %s", absl::StrJoin(missing_features, ", "), kAdvice));
  }
  if (!image.xsave_layout().empty() && image.xsave_layout() != host.xsave_layout()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("its XSAVE layout is [%s] and the parent's is [%s]; %s",
                        host.xsave_layout(), image.xsave_layout(), kAdvice));
  }
  // The guest can have detected system calls that an older kernel lacks.
  if (ParseKernelVersion(host) < ParseKernelVersion(image)) {
    return absl::FailedPreconditionError(
        absl::StrFormat("its kernel %s is older than the parent's %s; upgrade it, or start the "
                        "parent on a host with the pool's oldest kernel",
                        host.kernel_release(), image.kernel_release()));
  }
  return absl::OkStatus();
}

std::map<std::string, std::string> GetCommonFeatureEnvironment(
    std::span<const proto::Platform> hosts) {
  std::vector<std::string> common_features;
  std::vector<std::string> glibc_masks;
  std::set<std::string> numpy_masks;
  uint64_t openssl_masks[2] = {};
  for (const CpuFeature& feature : kCpuFeatures) {
    const size_t host_count = std::ranges::count_if(hosts, [&](const proto::Platform& host) {
      return ContainsName(host.cpu_features(), feature.name);
    });
    if (host_count == hosts.size()) common_features.emplace_back(feature.name);
    if (host_count == hosts.size() || host_count == 0) continue;
    if (feature.glibc_name != nullptr) glibc_masks.push_back(absl::StrCat("-", feature.glibc_name));
    if (feature.numpy_name != nullptr) numpy_masks.insert(feature.numpy_name);
    if (feature.openssl_bit >= 0) {
      openssl_masks[feature.openssl_bit / 64] |= uint64_t{1} << feature.openssl_bit % 64;
    }
  }
  return {
      {kFeaturesVariable, absl::StrJoin(common_features, ",")},
      {"GLIBC_TUNABLES", absl::StrCat("glibc.cpu.hwcaps=", absl::StrJoin(glibc_masks, ","))},
      // Lazy binding saves the XSAVE area in a buffer whose size is fixed at start-up.
      {"LD_BIND_NOW", "1"},
      {"NPY_DISABLE_CPU_FEATURES", absl::StrJoin(numpy_masks, " ")},
      {"OPENSSL_ia32cap", absl::StrFormat("~0x%x:~0x%x", openssl_masks[0], openssl_masks[1])},
  };
}

}  // namespace flockfork
