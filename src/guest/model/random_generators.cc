#include "guest/model/random_generators.h"

#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string_view>

#include "guest/last_error.h"
#include "guest/model/process_id_alias.h"

namespace flockfork::guest {
namespace {

// The personalization string of OpenSSL's generator, from version 1.1.1 on.
constexpr std::string_view kOpenSslMarker = "OpenSSL NIST SP 800-90A DRBG";

// The load count at the last search that left no generator without the alias of the process ID.
std::atomic<uint64_t> accepted_load_count = 0;

// Returns false if the module has a generator that would repeat its bytes.
bool UseProcessIdAlias(const LoadedModule& module) {
  const std::string_view soname = module.GetSoname();
  // Python packages bring copies such as libcrypto-a34b3233.so.3.
  if (soname.starts_with("libcrypto.") || soname.starts_with("libcrypto-") ||
      soname.starts_with("libgcrypt")) {
    return UseAliasInModule(module);
  }
  // The generator of a provider, such as fips.so, is reseeded by the OpenSSL that has loaded it.
  return module.FindConstant(kOpenSslMarker) == nullptr || UseAliasInEmbeddedOpenSsl(module) ||
         module.FindSymbol("RAND_poll") != nullptr ||
         module.FindSymbol("OSSL_provider_init") != nullptr;
}

}  // namespace

int RandomGenerators::CollectFunctions(const LoadedModule& module) {
  for (const std::string_view name : {"RAND_poll", "gnutls_rnd_refresh", "arc4random_stir"}) {
    void* const address = module.FindSymbol(name);
    if (address == nullptr) continue;
    if (function_count_ == kMaxFunctionCount) {
      return SetLastError(-ENOTSUP,
                          "ff_fork: over %zu copies of OpenSSL, GnuTLS or libbsd are loaded",
                          kMaxFunctionCount);
    }
    functions_[function_count_++] = {address, FindModule(address), name == "RAND_poll"};
  }
  return 0;
}

int RandomGenerators::CollectGenerators(bool has_clone_hook) {
  int error = 0;
  uint64_t load_count = 0;
  bool is_complete = true;
  const bool has_visited_all = VisitModules([&](const LoadedModule& module) {
    load_count = module.GetLoadCount();
    if (error == 0) error = CollectFunctions(module);
    if (load_count == accepted_load_count || UseProcessIdAlias(module)) return;
    is_complete = false;
    if (has_clone_hook) return;
    error = SetLastError(
        -ENOTSUP,
        "ff_fork: clones that keep their process ID would get equal random bytes from the OpenSSL "
        "or libgcrypt in %s; reseed it in a clone hook, fork without other threads, or use "
        "FF_FORK_CALLING_THREAD or Python's flockfork.map",
        module.GetPath());
  });
  if (is_complete && has_visited_all) accepted_load_count = load_count;
  return error;
}

void RandomGenerators::ReseedGenerators() const {
  ChangeProcessIdAlias();
  for (const ReseedFunction& function : std::span(functions_).first(function_count_)) {
    if (FindModule(function.address) != function.module) continue;  // It has been unloaded.
    if (!function.is_rand_poll) {
      reinterpret_cast<void (*)()>(function.address)();
    } else if (reinterpret_cast<int (*)()>(function.address)() != 1) {
      dprintf(STDERR_FILENO, "flockfork: RAND_poll of %s failed, so random bytes would repeat\n",
              GetModulePath(function.module->l_name));
      _exit(EXIT_FAILURE);
    }
  }
}

}  // namespace flockfork::guest
