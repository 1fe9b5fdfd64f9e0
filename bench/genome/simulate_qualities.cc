// Copies four-line FASTQ from standard input to standard output, with seeded quality values in
// place of wgsim's constant ones. Like a sequencer's, they fall along the read and dip at random,
// so that they are the larger part of a compressed record.
//
// Usage: simulate_qualities [SEED]

#include <cstdlib>
#include <iostream>
#include <random>
#include <string>

namespace {

constexpr int kPhredOffset = 33;
constexpr int kMinQuality = 2;
constexpr int kMaxQuality = 41;

void SimulateQualities(std::string& line, std::minstd_rand& random) {
  int quality = kMaxQuality;
  for (size_t index = 0; index < line.size(); ++index) {
    const int expected_quality = kMaxQuality - static_cast<int>(8 * index / line.size());
    const uint32_t percentile = random() % 100;
    if (percentile < 4) {
      quality = kMinQuality + static_cast<int>(random() % 30);
    } else if (percentile < 40) {
      quality = expected_quality - static_cast<int>(random() % 5);
    }
    line[index] = static_cast<char>(kPhredOffset + quality);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);
  std::minstd_rand random(argument_count > 1 ? std::strtoul(arguments[1], nullptr, 10) : 1);
  std::string line;
  for (uint64_t line_index = 0; std::getline(std::cin, line); ++line_index) {
    if (line_index % 4 == 3) SimulateQualities(line, random);
    std::cout << line << '\n';
  }
}
