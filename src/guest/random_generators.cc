#include "guest/random_generators.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <span>
#include <string_view>

#include "guest/last_error.h"
#include "guest/loaded_modules.h"

namespace flockfork::guest {
namespace {

// The personalization string of OpenSSL's generator, from version 1.1.1 on.
constexpr std::string_view kOpenSslMarker = "OpenSSL NIST SP 800-90A DRBG";

// The value of dlpi_adds at the last search that found no embedded OpenSSL.
std::atomic<uint64_t> accepted_load_count = 0;

const link_map& GetLinkMap(void* handle) {
  link_map* module = nullptr;
  dlinfo(handle, RTLD_DI_LINKMAP, &module);
  return *module;
}

// Unlike dlsym(3), ignores the definitions in the dependencies of `handle`.
void* FindOwnSymbol(void* handle, const char* name) {
  void* const address = dlsym(handle, name);
  dl_find_object owner{};
  const bool is_own = address != nullptr && _dl_find_object(address, &owner) == 0 &&
                      owner.dlfo_link_map == &GetLinkMap(handle);
  return is_own ? address : nullptr;
}

bool ContainsOpenSsl(const dl_phdr_info& module) {
  const std::span segments(module.dlpi_phdr, module.dlpi_phnum);
  // A module without a read-only segment has its constants in the segment of its code.
  const bool has_read_only_segment = std::ranges::any_of(segments, [](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && segment.p_flags == PF_R;
  });
  const Elf64_Word flags = has_read_only_segment ? PF_R : PF_R | PF_X;
  return std::ranges::any_of(segments, [&](const Elf64_Phdr& segment) {
    if (segment.p_type != PT_LOAD || segment.p_flags != flags) return false;
    const void* const match =
        memmem(reinterpret_cast<void*>(module.dlpi_addr + segment.p_vaddr), segment.p_filesz,
               kOpenSslMarker.data(), kOpenSslMarker.size());
    return match != nullptr && match != kOpenSslMarker.data();
  });
}

}  // namespace

RandomGenerators::~RandomGenerators() {
  for (const Module& module : std::span(modules_).first(module_count_)) dlclose(module.handle);
}

int RandomGenerators::CollectGenerators() {
  int error = 0;
  const bool is_complete = VisitModulePaths([&](const char* path) {
    void* const handle = dlopen(*path != '\0' ? path : nullptr, RTLD_LAZY | RTLD_NOLOAD);
    if (handle == nullptr) return;
    void* const reseed_openssl = FindOwnSymbol(handle, "RAND_poll");
    void* const reseed_gnutls = FindOwnSymbol(handle, "gnutls_rnd_refresh");
    // The generator of a provider, such as fips.so, is reseeded by the OpenSSL that has loaded it.
    if (reseed_openssl != nullptr || reseed_gnutls != nullptr ||
        FindOwnSymbol(handle, "OSSL_provider_init") != nullptr) {
      if (module_count_ < kMaxModuleCount) {
        modules_[module_count_++] = {handle, reinterpret_cast<int (*)()>(reseed_openssl),
                                     reinterpret_cast<void (*)()>(reseed_gnutls)};
        return;
      }
      error = SetLastError(-ENOTSUP, "ff_fork: over %zu copies of OpenSSL or GnuTLS are loaded",
                           kMaxModuleCount);
    }
    dlclose(handle);
  });
  dlerror();  // Discards the message of a failed lookup.
  return is_complete ? error : SetLastError(-ENOMEM, "ff_fork: no memory for the list of modules");
}

int RandomGenerators::RefuseEmbeddedOpenSsl() const {
  struct Search {
    std::span<const Module> known_modules;
    uint64_t load_count = 0;
    int error = 0;
  } result{std::span(modules_).first(module_count_)};
  const auto check_module = [](dl_phdr_info* module, size_t /*size*/, void* argument) {
    Search& search = *static_cast<Search*>(argument);
    search.load_count = module->dlpi_adds;
    if (search.load_count == accepted_load_count) return 1;
    const bool is_known = std::ranges::any_of(search.known_modules, [&](const Module& known) {
      return GetLinkMap(known.handle).l_addr == module->dlpi_addr;
    });
    if (is_known || !ContainsOpenSsl(*module)) return 0;
    search.error = SetLastError(
        -ENOTSUP,
        "ff_fork: clones that keep their process ID would get equal random bytes from the OpenSSL "
        "that is embedded in %s; reseed it in a clone hook, fork without other threads, or use "
        "FF_FORK_CALLING_THREAD or Python's flockfork.map",
        *module->dlpi_name != '\0' ? module->dlpi_name : program_invocation_name);
    return 1;
  };
  dl_iterate_phdr(check_module, &result);
  if (result.error == 0) accepted_load_count = result.load_count;
  return result.error;
}

void RandomGenerators::ReseedGenerators() const {
  for (const Module& module : std::span(modules_).first(module_count_)) {
    if (module.reseed_gnutls != nullptr) module.reseed_gnutls();
    if (module.reseed_openssl != nullptr && module.reseed_openssl() != 1) {
      dprintf(STDERR_FILENO, "flockfork: RAND_poll of %s failed, so random bytes would repeat\n",
              GetLinkMap(module.handle).l_name);
      _exit(EXIT_FAILURE);
    }
  }
}

}  // namespace flockfork::guest
