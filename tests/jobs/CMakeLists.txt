add_executable(mock_aligner mock_aligner.c)
set_target_properties(mock_aligner PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)
target_compile_definitions(mock_aligner PRIVATE _GNU_SOURCE)
