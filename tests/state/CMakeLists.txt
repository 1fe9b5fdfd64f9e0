# Each NAME.c creates one kind of state, forks, and verifies it in the parent and in the clones.
file(GLOB state_sources CONFIGURE_DEPENDS *.c)
add_custom_target(state_programs)
foreach(state_source IN LISTS state_sources)
  cmake_path(GET state_source STEM name)
  add_executable(${name}_state ${state_source})
  set_target_properties(${name}_state PROPERTIES
    OUTPUT_NAME ${name}
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/state)
  target_compile_definitions(${name}_state PRIVATE _GNU_SOURCE)
  target_link_libraries(${name}_state PRIVATE flockfork Threads::Threads m)
  add_dependencies(state_programs ${name}_state)
endforeach()

pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
target_link_libraries(remote_files_state PRIVATE PkgConfig::fuse3)
