add_library(exit_gate MODULE exit_gate.c)
set_target_properties(exit_gate PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)
target_compile_definitions(exit_gate PRIVATE _GNU_SOURCE)
target_link_libraries(exit_gate PRIVATE flockfork)

add_executable(write_file write_file.c)
set_target_properties(write_file PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)
target_compile_options(write_file PRIVATE -fno-sanitize=all)
target_link_options(write_file PRIVATE -static -fno-sanitize=all)
