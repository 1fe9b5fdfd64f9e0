#include "storage/http/curl_library.h"

#include <dlfcn.h>

#include "protocol/map/worker_directory.h"

namespace flockfork {
namespace {

template <typename Function>
bool FindFunction(void* library, const char* name, Function*& function) {
  function = reinterpret_cast<Function*>(dlsym(library, name));
  return function != nullptr;
}

absl::StatusOr<CurlLibrary> OpenLibrary() {
  void* const library = dlopen(worker_directory::kCurlLibraryName, RTLD_LAZY);
  CurlLibrary curl{};
  decltype(&curl_global_init) initialize = nullptr;
  if (library == nullptr || !FindFunction(library, "curl_global_init", initialize) ||
      !FindFunction(library, "curl_easy_init", curl.create_handle) ||
      !FindFunction(library, "curl_easy_cleanup", curl.delete_handle) ||
      !FindFunction(library, "curl_easy_reset", curl.reset_handle) ||
      !FindFunction(library, "curl_easy_setopt", curl.set_option) ||
      !FindFunction(library, "curl_easy_perform", curl.perform_transfer) ||
      !FindFunction(library, "curl_easy_getinfo", curl.get_info) ||
      !FindFunction(library, "curl_easy_strerror", curl.describe_error) ||
      !FindFunction(library, "curl_slist_append", curl.append_to_list) ||
      !FindFunction(library, "curl_slist_free_all", curl.free_list)) {
    return absl::UnavailableError(absl::StrCat(dlerror(), "; install the package libcurl4"));
  }
  if (const CURLcode code = initialize(CURL_GLOBAL_DEFAULT); code != CURLE_OK) {
    return absl::UnavailableError(curl.describe_error(code));
  }
  return curl;
}

}  // namespace

const absl::StatusOr<CurlLibrary>& LoadCurlLibrary() {
  static const auto* const library = new absl::StatusOr<CurlLibrary>(OpenLibrary());
  return *library;
}

}  // namespace flockfork
