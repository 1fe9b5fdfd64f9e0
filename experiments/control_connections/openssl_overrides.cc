// Three OpenSSL functions that gRPC calls for every new channel, redefined to avoid repeated work.
//
// gRPC builds a TLS context for each channel from PEM text, and offers no way to share one.
// OpenSSL 3.0 needs about 0.4 ms to decode any key or certificate, and holds global locks
// meanwhile. These definitions take precedence over those in the shared libraries and call them.
// Verification is unchanged. See journal/control-connections.md.
#include <absl/synchronization/mutex.h>
#include <dlfcn.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <map>
#include <string>

namespace {

template <typename Object>
using PemReader = Object* (*)(BIO*, Object**, pem_password_cb*, void*);

template <typename Function>
Function FindOriginal(const char* name) {
  return reinterpret_cast<Function>(dlsym(RTLD_NEXT, name));
}

// Decodes each distinct text once. Entries are never freed: the only texts are the process's own
// key, certificate and authority.
template <typename Object>
class CachingPemReader {
 public:
  CachingPemReader(const char* name, int (*add_reference)(Object*))
      : read_(FindOriginal<PemReader<Object>>(name)), add_reference_(add_reference) {}

  Object* Read(BIO* input, Object** output, pem_password_cb* callback, void* argument) {
    if (output != nullptr || BIO_method_type(input) != BIO_TYPE_MEM) {
      return read_(input, output, callback, argument);
    }
    char* data = nullptr;
    const auto size = static_cast<size_t>(BIO_get_mem_data(input, &data));
    std::string text(data, size);
    const absl::MutexLock lock(&mutex_);
    Entry& entry = entries_[text];
    if (entry.object != nullptr) {
      BIO_read(input, text.data(), entry.consumed_bytes);
    } else {
      entry.object = read_(input, output, callback, argument);
      entry.consumed_bytes = static_cast<int>(size - BIO_ctrl_pending(input));
    }
    if (entry.object != nullptr) add_reference_(entry.object);
    return entry.object;
  }

 private:
  struct Entry {
    Object* object = nullptr;
    int consumed_bytes = 0;
  };

  PemReader<Object> read_;
  int (*add_reference_)(Object*);
  absl::Mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

X509* PEM_read_bio_X509_AUX(BIO* out, X509** x, pem_password_cb* cb, void* u) {
  static auto* const reader = new CachingPemReader<X509>(__func__, X509_up_ref);
  return reader->Read(out, x, cb, u);
}

EVP_PKEY* PEM_read_bio_PrivateKey(BIO* out, EVP_PKEY** x, pem_password_cb* cb, void* u) {
  static auto* const reader = new CachingPemReader<EVP_PKEY>(__func__, EVP_PKEY_up_ref);
  return reader->Read(out, x, cb, u);
}

// By default OpenSSL verifies its own certificate in each handshake and appends the authority's,
// which the peer already has and must decode again. A server also issues two session tickets,
// which no client uses, and decodes the client's certificate once more for each.
SSL_CTX* SSL_CTX_new(const SSL_METHOD* meth) {
  static const auto create = FindOriginal<decltype(&SSL_CTX_new)>(__func__);
  SSL_CTX* context = create(meth);
  if (context == nullptr) return nullptr;
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
  return context;
}
