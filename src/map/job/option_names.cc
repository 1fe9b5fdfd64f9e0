#include "map/job/option_names.h"

#include <absl/strings/str_replace.h>

namespace flockfork {

absl::Status UseOptionNames(const absl::Status& error) {
  return {error.code(),
          absl::StrReplaceAll(
              error.message(),
              {{"min_clone_count=1 needs that many usable hosts", "the job needs a usable host"},
               {"only 0 of min_clone_count=1 hosts were", "no host was"},
               {"min_clone_count=1 hosts were", "a host was"},
               {"start more hosts or request fewer clones",
                "add hosts, or check --clone-hosts, --cores and --memory-mib"},
               {", request fewer clones or raise timeout_ms", " or raise --fork-timeout-ms"},
               {"raise timeout_ms", "raise --fork-timeout-ms"},
               {"raise the queue timeout", "raise --queue-timeout-seconds"},
               {" max_attempts=", " --max-attempts="},
               {"ff_fork: ", ""},
               {" ff_fork", " the fork point"}})};
}

}  // namespace flockfork
