#include "guest/model/process_id_alias.h"

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>

#include "guest/model/call_search.h"
#include "process/raw_syscall.h"

namespace flockfork::guest {
namespace {

constexpr size_t kMaxCallCount = 256;

std::atomic<uint32_t> alias_offset = 0;
// The return addresses of the calls of getpid(2) in the generators of embedded copies of OpenSSL.
// They are appended only in VisitModules, which admits one thread at a time.
std::array<const void*, kMaxCallCount> generator_calls{};
std::atomic<size_t> generator_call_count = 0;

pid_t GetAlias() {
  return static_cast<pid_t>((InvokeSyscall(SYS_getpid) + alias_offset) & INT_MAX);
}

pid_t GetAliasForGenerator() {
  const bool is_generator =
      std::ranges::count(std::span(generator_calls).first(generator_call_count),
                         __builtin_return_address(0)) > 0;
  return is_generator ? GetAlias() : static_cast<pid_t>(InvokeSyscall(SYS_getpid));
}

template <typename Visitor>
void VisitGetpidSlots(const LoadedModule& module, Visitor visit) {
  module.VisitImports([&](const LoadedModule::Import& import) {
    if (!import.is_variable && std::string_view(import.name) == "getpid") visit(import.slot);
  });
}

// Returns the path of the generator's source file, which its error reports contain, or null.
const char* FindGeneratorSourcePath(const LoadedModule& module) {
  for (const std::string_view suffix : {"rands/drbg.c", "rand/drbg_lib.c"}) {
    const char* path = module.FindConstant(suffix);
    if (path == nullptr) continue;
    while (path[-1] != '\0') --path;
    return path;
  }
  return nullptr;
}

}  // namespace

bool UseAliasInModule(const LoadedModule& module) {
  bool is_redirected = true;
  VisitGetpidSlots(module, [&](uintptr_t* slot) {
    is_redirected &= module.RedirectImport(slot, reinterpret_cast<uintptr_t>(GetAlias));
  });
  return is_redirected;
}

bool UseAliasInEmbeddedOpenSsl(const LoadedModule& module) {
  // One call records the ID in a new generator, and the other compares it.
  constexpr size_t kMinCallCount = 2;
  const auto replacement = reinterpret_cast<uintptr_t>(GetAliasForGenerator);
  bool is_redirected = false;
  VisitGetpidSlots(module, [&](uintptr_t* slot) {
    if (*slot != replacement) {
      const char* const path = FindGeneratorSourcePath(module);
      if (path == nullptr) return;
      const size_t count = FindCallsNearConstant(
          module, slot, path, std::span(generator_calls).subspan(generator_call_count));
      if (count < kMinCallCount) return;
      generator_call_count += count;
    }
    is_redirected |= module.RedirectImport(slot, replacement);
  });
  return is_redirected;
}

void ChangeProcessIdAlias() {
  uint32_t increment = 0;
  InvokeSyscall(SYS_getrandom, &increment, sizeof increment, 0);
  alias_offset += increment % INT_MAX + 1;
}

}  // namespace flockfork::guest
