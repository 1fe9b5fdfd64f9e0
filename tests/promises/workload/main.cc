// The guest of the promise checker. It makes the forks of a scenario, and records every call.
#include <sysexits.h>

#include <cstdio>

#include "roles.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a bad scenario aborts.
  namespace promises = flockfork::promises;
  if (argc != 2) {
    std::fputs("usage: promise_workload SCENARIO_JSON\n", stderr);
    return EX_USAGE;
  }
  const auto scenario = promises::Json::parse(argv[1]).get<promises::Scenario>();
  promises::SetHistoryPath(scenario.history_path);
  const promises::Recorder recorder(promises::Json{{"job", scenario.job}});
  promises::ProcessState state = {promises::Image(scenario.image),
                                  promises::UnlinkedFile(scenario.file_size)};
  for (const promises::ForkPlan& plan : scenario.forks) RunFork(plan, state, recorder);
  return EX_OK;
}
