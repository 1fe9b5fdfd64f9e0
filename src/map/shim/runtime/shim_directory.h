#pragma once

#include <dlfcn.h>
#include <link.h>

#include <string>

namespace flockfork {

// The result ends with a slash.
inline std::string GetShimDirectory() {
  dl_find_object object{};
  if (_dl_find_object(reinterpret_cast<void*>(GetShimDirectory), &object) != 0) return "";
  const std::string shim_path = object.dlfo_link_map->l_name;
  return shim_path.substr(0, shim_path.rfind('/') + 1);
}

}  // namespace flockfork
