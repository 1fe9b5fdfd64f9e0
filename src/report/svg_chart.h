#pragma once

#include <string>
#include <utility>
#include <vector>

namespace flockfork {

std::string EscapeHtml(const std::string& text);

// An inline SVG chart whose horizontal axis is time. Times are in seconds, and vertical positions
// are in pixels from the top of the plot. `style` is a CSS class; all text is escaped.
class SvgChart {
 public:
  struct Box {
    double start_seconds = 0;
    double end_seconds = 0;
    double top = 0;
    double height = 0;
  };

  SvgChart(double duration_seconds, double height);

  // A box is at least one pixel wide.
  void AddBox(const Box& box, const std::string& style, const std::string& tooltip);
  // Each point is a time and a vertical position.
  void AddLine(const std::vector<std::pair<double, double>>& points, const std::string& style,
               const std::string& tooltip);
  // Puts `text` to the left of the plot.
  void AddLabel(double position, const std::string& text);
  std::string Render() const;

 private:
  double GetX(double seconds) const;

  double duration_seconds_;
  double height_;
  std::string elements_;
};

}  // namespace flockfork
