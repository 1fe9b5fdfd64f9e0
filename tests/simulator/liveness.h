// Random scenarios in which links change at random times, and the bounds that each must meet.
// docs/protocol.md states the bounds.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scenario.h"

namespace flockfork::simulator {

// A figure of one run, and its upper bound.
struct BoundedFigure {
  bool IsWithinBound() const { return value <= bound; }

  std::string name;
  double value = 0;
  double bound = 0;
};

// Without `clone_count`, the scenario has 2 to 12 clones.
Scenario DrawLivenessScenario(uint64_t seed, std::optional<size_t> clone_count = std::nullopt);
std::string DescribeScenario(const Scenario& scenario);
// Runs `scenario`. If it has a single link change, also runs it without that change.
std::vector<BoundedFigure> MeasureLiveness(Scenario scenario);

}  // namespace flockfork::simulator
