// Access to the IPsec-MB library, which has AES-GCM and SHA-256 code for AVX-512 that OpenSSL 3.0
// lacks. See journal/page-cryptography.md.
#pragma once

#include <intel-ipsec-mb.h>

#include <memory>

#include "base/status.h"

namespace flockfork {

using CryptoManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

// Selects the implementations for this CPU. The job interface of one manager is not thread-safe.
inline CryptoManager CreateCryptoManager() {
  CryptoManager manager(alloc_mb_mgr(0), free_mb_mgr);
  FF_CHECK(manager != nullptr);
  init_mb_mgr_auto(manager.get(), nullptr);
  return manager;
}

}  // namespace flockfork
