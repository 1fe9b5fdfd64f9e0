#pragma once

#include <array>
#include <cstddef>

#include "guest/model/loaded_module.h"

namespace flockfork::guest {

// The random generators of each loaded OpenSSL, libgcrypt, GnuTLS and libbsd. They cannot detect a
// fork after which the process ID is the same and no fork handler runs.
class RandomGenerators {
 public:
  // In the parent. Returns 0 or a negative errno value. Unless `has_clone_hook`, that is -ENOTSUP
  // if a module has a generator that cannot be reseeded.
  int CollectGenerators(bool has_clone_hook);

  // In a clone, which exits if a generator cannot be reseeded.
  void ReseedGenerators() const;

 private:
  static constexpr size_t kMaxFunctionCount = 64;

  struct ReseedFunction {
    void* address;
    const link_map* module;
    bool is_rand_poll;  // Only that function has a result.
  };

  int CollectFunctions(const LoadedModule& module);

  std::array<ReseedFunction, kMaxFunctionCount> functions_{};
  size_t function_count_ = 0;
};

}  // namespace flockfork::guest
