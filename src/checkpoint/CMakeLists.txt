# The agent is linked into libflockfork. Its snapshot process and clones run on stacks that no
# sanitizer knows, and must not write to the guest's memory.
set(agent_sources agent/guest_agent.cc agent/trampolines.S)
flockfork_add_library(guest_agent SOURCES ${agent_sources})
set_target_properties(ff_guest_agent PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
target_compile_options(ff_guest_agent PRIVATE
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-sanitize=all -fvisibility=hidden>)

flockfork_list_sources(sources test_sources EXCLUDE ${agent_sources})
flockfork_add_library(checkpoint SOURCES ${sources} LIBRARIES ff_guest_agent ff_process)

set(delta_test_sources ${test_sources})
list(FILTER delta_test_sources INCLUDE REGEX ^delta/)
list(REMOVE_ITEM test_sources ${delta_test_sources})
flockfork_add_test(delta SOURCES ${delta_test_sources} LIBRARIES ff_checkpoint)
flockfork_add_test(checkpoint SOURCES ${test_sources} LIBRARIES ff_checkpoint)

# Builds `source` as a program that runs the agent. The test NAME_test gets it as TEST_GUEST_PATH.
function(flockfork_add_agent_guest name source)
  set(guest ${name}_test_guest)
  add_executable(${guest} ${source})
  # A sanitizer's shadow memory would exceed the limits of a forkable process.
  target_compile_options(${guest} PRIVATE -fno-sanitize=all)
  target_link_options(${guest} PRIVATE -fno-sanitize=all)
  target_link_libraries(${guest} PRIVATE ff_guest_agent Threads::Threads)
  set_target_properties(${guest} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(${name}_test ${guest})
  target_compile_definitions(${name}_test PRIVATE TEST_GUEST_PATH="$<TARGET_FILE:${guest}>")
endfunction()

if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_agent_guest(checkpoint testing/test_guest.cc)
  flockfork_add_agent_guest(delta testing/changing_guest.cc)
endif()
