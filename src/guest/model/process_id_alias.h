// OpenSSL and libgcrypt reseed all their generators when getpid(2) changes. In a clone that keeps
// its process ID, they alone get an alias of it. The parent redirects their imports, for good.
#pragma once

#include "guest/model/loaded_module.h"

namespace flockfork::guest {

// For a library that uses the ID for nothing else. Returns false on failure.
bool UseAliasInModule(const LoadedModule& module);

// For a module that embeds OpenSSL, whose other code still gets the real ID. Returns false if the
// generator's calls are not found.
bool UseAliasInEmbeddedOpenSsl(const LoadedModule& module);

// In a clone. Until the first call, the alias is the real ID.
void ChangeProcessIdAlias();

}  // namespace flockfork::guest
