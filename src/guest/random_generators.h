#pragma once

#include <array>
#include <cstddef>

namespace flockfork::guest {

// The random generators of each loaded OpenSSL and GnuTLS. They cannot detect a fork after which
// the process ID is the same and no fork handler runs.
class RandomGenerators {
 public:
  RandomGenerators() = default;
  RandomGenerators(const RandomGenerators&) = delete;
  RandomGenerators& operator=(const RandomGenerators&) = delete;
  ~RandomGenerators();

  // In the parent. Returns 0 or a negative errno value.
  int CollectGenerators();

  // Returns -ENOTSUP if a module contains a copy of OpenSSL that CollectGenerators has not found.
  int RefuseEmbeddedOpenSsl() const;

  // In a clone, which exits if a generator cannot be reseeded.
  void ReseedGenerators() const;

 private:
  static constexpr size_t kMaxModuleCount = 64;

  struct Module {
    void* handle;  // From dlopen(3), so no other thread can unload the functions.
    int (*reseed_openssl)();
    void (*reseed_gnutls)();
  };

  std::array<Module, kMaxModuleCount> modules_{};
  size_t module_count_ = 0;
};

}  // namespace flockfork::guest
