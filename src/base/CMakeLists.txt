flockfork_list_sources(sources test_sources)

flockfork_add_library(base
  SOURCES ${sources}
  LIBRARIES absl::cleanup absl::cord absl::flat_hash_map absl::flat_hash_set absl::status
            absl::statusor absl::str_format absl::strings absl::synchronization spdlog::spdlog
            Threads::Threads)
flockfork_add_test(base SOURCES ${test_sources} LIBRARIES ff_base)
