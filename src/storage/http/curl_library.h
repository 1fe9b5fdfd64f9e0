// libcurl needs about 30 further libraries, so it is loaded only by a process that uses a URL.
#pragma once

#include <curl/curl.h>

#include "base/status.h"

namespace flockfork {

using CurlLong = long;  // NOLINT(google-runtime-int)

struct CurlLibrary {
  decltype(&curl_easy_init) create_handle;
  decltype(&curl_easy_cleanup) delete_handle;
  decltype(&curl_easy_reset) reset_handle;
  decltype(&curl_easy_setopt) set_option;
  decltype(&curl_easy_perform) perform_transfer;
  decltype(&curl_easy_getinfo) get_info;
  decltype(&curl_easy_strerror) describe_error;
  decltype(&curl_slist_append) append_to_list;
  decltype(&curl_slist_free_all) free_list;
};

// Thread-safe.
const absl::StatusOr<CurlLibrary>& LoadCurlLibrary();

}  // namespace flockfork
