find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)

add_library(promise_workload_objects OBJECT
  workload/clone.cc workload/image.cc workload/image_changes.cc workload/main.cc
  workload/member.cc workload/parent.cc workload/recorder.cc workload/tasks.cc
  workload/unlinked_file.cc workload/writer_thread.cc)
target_link_libraries(promise_workload_objects PUBLIC
  flockfork nlohmann_json::nlohmann_json Threads::Threads ZLIB::ZLIB)

add_executable(promise_workload)
target_link_libraries(promise_workload PRIVATE promise_workload_objects)

# The same workload on top of an API that breaks a promise, to test the checker itself.
add_executable(promise_workload_with_defect workload/defects.cc)
target_link_libraries(promise_workload_with_defect PRIVATE promise_workload_objects)
target_link_options(promise_workload_with_defect PRIVATE
  LINKER:--wrap=ff_fork_with_flags,--wrap=ff_commit_result,--wrap=ff_join_clones,--wrap=mmap)

set_target_properties(promise_workload promise_workload_with_defect PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)

add_library(fork_gate MODULE workload/fork_gate.c)
set_target_properties(fork_gate PROPERTIES
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/guests)
target_compile_definitions(fork_gate PRIVATE _GNU_SOURCE)
target_link_libraries(fork_gate PRIVATE flockfork)
