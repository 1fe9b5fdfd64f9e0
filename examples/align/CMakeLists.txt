find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
find_library(MINIMAP2_LIBRARY minimap2 REQUIRED)

flockfork_add_library(align
  SOURCES read_source.cc reference_index.cc slice_aligner.cc
  LIBRARIES ${MINIMAP2_LIBRARY} absl::statusor absl::str_format Threads::Threads ZLIB::ZLIB)
target_include_directories(ff_align PUBLIC .)

add_executable(align forked_job.cc main.cc)
target_link_libraries(align PRIVATE ff_align flockfork CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(generate_genome generate_genome.cc)
target_link_libraries(generate_genome PRIVATE CLI11::CLI11)
