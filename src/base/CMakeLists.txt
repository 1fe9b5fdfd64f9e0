flockfork_list_sources(sources test_sources)

flockfork_add_library(base
  SOURCES ${sources}
  LIBRARIES absl::cleanup absl::cord absl::flat_hash_map absl::flat_hash_set absl::status
            absl::statusor absl::str_format absl::strings absl::synchronization spdlog::spdlog
            Threads::Threads)
flockfork_add_test(base SOURCES ${test_sources} LIBRARIES ff_base)

set(hooks testing/thread_sanitizer_hooks.cc)
if(FLOCKFORK_SANITIZE_THREADS)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${hooks})
  file(STRINGS ${hooks} wrap_options REGEX " __wrap_")
  list(TRANSFORM wrap_options REPLACE ".* __wrap_([A-Za-z0-9_]+).*" "LINKER:--wrap=\\1")
  target_sources(ff_base PRIVATE ${hooks})
  target_link_options(ff_base INTERFACE ${wrap_options} LINKER:--undefined=__wrap_clone
    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/testing/thread_sanitizer_exports.map)
elseif(FLOCKFORK_BUILD_TESTS)
  add_library(thread_sanitizer_hooks OBJECT ${hooks})  # Gives clang-tidy a compilation command.
endif()
