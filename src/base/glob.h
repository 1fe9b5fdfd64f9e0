#pragma once

#include <fnmatch.h>

#include <string>

namespace flockfork {

// `glob` can have the extended patterns of ksh.
inline bool MatchesGlob(const std::string& glob, const std::string& text) {
  return fnmatch(glob.c_str(), text.c_str(), FNM_EXTMATCH) == 0;
}

}  // namespace flockfork
