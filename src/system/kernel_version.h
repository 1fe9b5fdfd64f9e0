#pragma once

#include <absl/strings/str_cat.h>
#include <sys/utsname.h>

#include <cstring>

namespace flockfork {

inline bool IsKernelOlderThan(int major_version, int minor_version) {
  utsname system_names{};
  uname(&system_names);
  return strverscmp(system_names.release, absl::StrCat(major_version, ".", minor_version).c_str()) <
         0;
}

}  // namespace flockfork
