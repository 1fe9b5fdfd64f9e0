foreach(name mock_aligner mock_classifier)
  add_executable(${name} ${name}.c)
  set_target_properties(${name} PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)
  target_compile_definitions(${name} PRIVATE _GNU_SOURCE)
endforeach()
