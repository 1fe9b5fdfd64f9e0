#include "transport/page_digest.h"

#include <openssl/evp.h>

#include "base/page.h"
#include "base/status.h"
#include "transport/wire/crypto_manager.h"

namespace flockfork {
namespace {

// The multi-buffer code hashes 16 pages at once, and takes as long for fewer. Below this count,
// hashing one page after the other is faster.
constexpr size_t kMinMultiBufferPageCount = 5;

void ComputeSequentially(std::span<const std::byte> pages, std::span<PageDigest> digests) {
  // Fetched once: EVP_sha256() would repeat the provider look-up for every page.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  for (size_t index = 0; index < digests.size(); ++index) {
    FF_CHECK(EVP_Digest(&pages[index * kPageSize], kPageSize, digests[index].data(), nullptr,
                        kAlgorithm, nullptr) == 1);
  }
}

void ComputeInParallel(std::span<const std::byte> pages, std::span<PageDigest> digests) {
  thread_local const CryptoManager manager = CreateCryptoManager();
  size_t completed_count = 0;
  const auto collect_jobs = [&](IMB_JOB* job) {
    for (; job != nullptr; job = IMB_GET_COMPLETED_JOB(manager.get())) {
      FF_CHECK(job->status == IMB_STATUS_COMPLETED);
      ++completed_count;
    }
  };
  for (size_t index = 0; index < digests.size(); ++index) {
    IMB_JOB* job = IMB_GET_NEXT_JOB(manager.get());
    *job = {};
    job->cipher_mode = IMB_CIPHER_NULL;
    job->cipher_direction = IMB_DIR_ENCRYPT;
    job->chain_order = IMB_ORDER_HASH_CIPHER;
    job->hash_alg = IMB_AUTH_SHA_256;
    job->src = reinterpret_cast<const uint8_t*>(&pages[index * kPageSize]);
    job->msg_len_to_hash_in_bytes = kPageSize;
    job->auth_tag_output = digests[index].data();
    job->auth_tag_output_len_in_bytes = sizeof(PageDigest);
    collect_jobs(IMB_SUBMIT_JOB(manager.get()));
  }
  while (IMB_JOB* job = IMB_FLUSH_JOB(manager.get())) collect_jobs(job);
  FF_CHECK(completed_count == digests.size());
}

}  // namespace

void ComputePageDigests(std::span<const std::byte> pages, std::span<PageDigest> digests) {
  FF_CHECK(pages.size() == digests.size() * kPageSize);
  if (digests.size() < kMinMultiBufferPageCount) {
    ComputeSequentially(pages, digests);
  } else {
    ComputeInParallel(pages, digests);
  }
}

}  // namespace flockfork
