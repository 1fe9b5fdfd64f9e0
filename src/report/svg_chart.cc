#include "report/svg_chart.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

namespace flockfork {
namespace {

constexpr double kPlotWidth = 900;
constexpr double kLabelWidth = 150;
constexpr double kMargin = 26;
constexpr double kMaxTickCount = 10;

// Returns 1, 2 or 5 times a power of ten.
double ChooseTickInterval(double duration_seconds) {
  const double power = std::pow(10, std::floor(std::log10(duration_seconds / kMaxTickCount)));
  for (const double factor : {1, 2, 5}) {
    if (duration_seconds <= factor * power * kMaxTickCount) return factor * power;
  }
  return 10 * power;
}

}  // namespace

std::string EscapeHtml(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

SvgChart::SvgChart(double duration_seconds, double height)
    : duration_seconds_(std::max(duration_seconds, 0.001)), height_(height) {
  const double interval = ChooseTickInterval(duration_seconds_);
  for (int index = 0; index * interval <= duration_seconds_; ++index) {
    const double seconds = index * interval;
    AddLine({{seconds, -4}, {seconds, height_}}, "grid", "");
    absl::StrAppendFormat(&elements_, "<text x='%.1f' y='-9' text-anchor='middle'>%g s</text>\n",
                          GetX(seconds), seconds);
  }
}

void SvgChart::AddBox(const Box& box, const std::string& style, const std::string& tooltip) {
  const double x = GetX(box.start_seconds);
  absl::StrAppendFormat(&elements_,
                        "<rect class='%s' x='%.1f' y='%.1f' width='%.1f' height='%.1f'>"
                        "<title>%s</title></rect>\n",
                        style, x, box.top, std::max(GetX(box.end_seconds) - x, 1.0), box.height,
                        EscapeHtml(tooltip));
}

void SvgChart::AddLine(const std::vector<std::pair<double, double>>& points,
                       const std::string& style, const std::string& tooltip) {
  absl::StrAppendFormat(&elements_, "<polyline class='%s' points='", style);
  for (const auto& [seconds, y] : points) {
    absl::StrAppendFormat(&elements_, "%.1f,%.1f ", GetX(seconds), y);
  }
  absl::StrAppendFormat(&elements_, "'><title>%s</title></polyline>\n", EscapeHtml(tooltip));
}

void SvgChart::AddLabel(double position, const std::string& text) {
  absl::StrAppendFormat(&elements_,
                        "<text x='-8' y='%.1f' dy='0.35em' text-anchor='end'>%s</text>\n", position,
                        EscapeHtml(text));
}

std::string SvgChart::Render() const {
  return absl::StrFormat("<svg role='img' viewBox='%g %g %g %g'>\n%s</svg>\n", -kLabelWidth,
                         -kMargin, kLabelWidth + kPlotWidth + kMargin, height_ + 1.5 * kMargin,
                         elements_);
}

// Times come from the clocks of several hosts, so they can lie slightly outside the axis.
double SvgChart::GetX(double seconds) const {
  return std::clamp(seconds / duration_seconds_, 0.0, 1.0) * kPlotWidth;
}

}  // namespace flockfork
