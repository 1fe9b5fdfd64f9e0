# Each NAME.c is one guest program, built as tests/guests/NAME and linked to libflockfork.
file(GLOB guest_sources CONFIGURE_DEPENDS *.c)
foreach(guest_source IN LISTS guest_sources)
  cmake_path(GET guest_source STEM name)
  add_executable(${name}_guest ${guest_source})
  set_target_properties(${name}_guest PROPERTIES
    OUTPUT_NAME ${name}
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)
  target_compile_definitions(${name}_guest PRIVATE _GNU_SOURCE)
  target_link_libraries(${name}_guest PRIVATE flockfork Threads::Threads)
endforeach()
