#include "transport/page_digest.h"

#include <openssl/evp.h>

#include <memory>

#include "base/page.h"
#include "base/status.h"

namespace flockfork {

void ComputePageDigests(std::span<const std::byte> pages, std::span<PageDigest> digests) {
  FF_CHECK(pages.size() == digests.size() * kPageSize);
  // Fetched once: EVP_sha256() would repeat the provider look-up for every page.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  for (size_t index = 0; index < digests.size(); ++index) {
    FF_CHECK(EVP_DigestInit_ex2(context.get(), kAlgorithm, nullptr) == 1);
    FF_CHECK(EVP_DigestUpdate(context.get(), &pages[index * kPageSize], kPageSize) == 1);
    FF_CHECK(EVP_DigestFinal_ex(context.get(), digests[index].data(), nullptr) == 1);
  }
}

}  // namespace flockfork
