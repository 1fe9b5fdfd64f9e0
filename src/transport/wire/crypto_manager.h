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

// On an unsupported CPU the library leaves a manager without its functions.
inline absl::Status CheckCryptoSupport() {
  const CryptoManager manager = CreateCryptoManager();
  const int error_number = imb_get_errno(manager.get());
  if (error_number == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "IPsec-MB cannot encrypt pages on this CPU (%s), which needs AES-NI and PCLMULQDQ; give a "
      "virtual machine the CPU model of its host",
      imb_get_strerror(error_number)));
}

}  // namespace flockfork
