find_package(prometheus-cpp CONFIG REQUIRED)

flockfork_add_library(metrics
  SOURCES metrics.cc
  LIBRARIES ff_base prometheus-cpp::core prometheus-cpp::pull)
