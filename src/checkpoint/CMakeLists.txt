# The agent is linked into libflockfork. Its snapshot process and clones run on stacks that no
# sanitizer knows, and must not write to the guest's memory.
set(agent_sources agent/guest_agent.cc agent/leader_thread.cc agent/trampolines.S)
flockfork_add_library(guest_agent SOURCES ${agent_sources})
target_compile_options(ff_guest_agent PRIVATE
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-sanitize=all -fvisibility=hidden>)

flockfork_list_sources(sources test_sources EXCLUDE ${agent_sources})
flockfork_add_library(checkpoint SOURCES ${sources} LIBRARIES ff_process)

flockfork_add_test(checkpoint SOURCES ${test_sources} LIBRARIES ff_checkpoint)
if(FLOCKFORK_BUILD_TESTS)
  # A sanitizer's shadow memory would exceed the limits of a forkable process.
  add_executable(checkpoint_test_guest testing/test_guest.cc)
  target_compile_options(checkpoint_test_guest PRIVATE -fno-sanitize=all)
  target_link_options(checkpoint_test_guest PRIVATE -fno-sanitize=all)
  target_link_libraries(checkpoint_test_guest PRIVATE ff_guest_agent Threads::Threads)
  set_target_properties(checkpoint_test_guest PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(checkpoint_test checkpoint_test_guest)
  target_compile_definitions(checkpoint_test PRIVATE
    TEST_GUEST_PATH="$<TARGET_FILE:checkpoint_test_guest>")
endif()
