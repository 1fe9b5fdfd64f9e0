# flockfork_list_sources(LIBRARY_VARIABLE TEST_VARIABLE [EXCLUDE PATH...]) lists the .cc files of the
# current directory and its subdirectories, as relative paths: those named NAME_test.cc in
# TEST_VARIABLE, and the others in LIBRARY_VARIABLE. LIBRARY_VARIABLE omits main.cc, NAME_fuzzer.cc,
# directories named testing, and each file or directory PATH.
function(flockfork_list_sources library_variable test_variable)
  cmake_parse_arguments(PARSE_ARGV 2 arg "" "" "EXCLUDE")
  file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  set(test_sources ${library_sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER library_sources EXCLUDE REGEX "(_test|_fuzzer|^main)\\.cc$|(^|/)testing/")
  foreach(path IN LISTS arg_EXCLUDE)
    list(FILTER library_sources EXCLUDE REGEX "^${path}(/|$)")
  endforeach()
  set(${library_variable} ${library_sources} PARENT_SCOPE)
  set(${test_variable} ${test_sources} PARENT_SCOPE)
endfunction()

# flockfork_add_library(NAME SOURCES ... [LIBRARIES ...]) defines the static library ff_NAME.
function(flockfork_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;LIBRARIES")
  add_library(ff_${name} STATIC ${arg_SOURCES})
  target_include_directories(ff_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(ff_${name} PUBLIC ${arg_LIBRARIES})
endfunction()

# flockfork_add_test(NAME SOURCES ... [LIBRARIES ...] [SHARD_COUNT N]) defines the GoogleTest program
# NAME_test and adds it to the target unit_tests and to CTest, as N tests that can run in parallel.
# Test code is cheaper to run than to optimize. The libraries that it links are the shipped ones.
set(FLOCKFORK_TEST_COMPILE_OPTIONS -Og)
find_program(LLD_PROGRAM ld.lld)
add_custom_target(unit_tests)
function(flockfork_add_test name)
  if(NOT FLOCKFORK_BUILD_TESTS)
    return()
  endif()
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "SHARD_COUNT" "SOURCES;LIBRARIES")
  add_executable(${name}_test ${arg_SOURCES})
  target_link_libraries(${name}_test PRIVATE ${arg_LIBRARIES} GTest::gmock GTest::gtest_main)
  target_compile_options(${name}_test PRIVATE ${FLOCKFORK_TEST_COMPILE_OPTIONS})
  if(LLD_PROGRAM)
    target_link_options(${name}_test PRIVATE -fuse-ld=lld)
  endif()
  set_target_properties(${name}_test PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  if(FLOCKFORK_SANITIZE_THREADS AND name MATCHES "^(config|doctor|guest|report|simulator)$")
    return()  # These have one thread, or are guests.
  endif()
  add_dependencies(unit_tests ${name}_test)
  if(NOT arg_SHARD_COUNT)
    add_test(NAME ${name} COMMAND ${name}_test)
    return()
  endif()
  math(EXPR last_index "${arg_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${name}_test)
    # CTest starts the highest cost first, and the simulator's last shards are the longest tests.
    set_tests_properties(${name}_${index} PROPERTIES COST ${index}
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${arg_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# flockfork_add_fuzzer(NAME SOURCES ... [LIBRARIES ...]) defines the libFuzzer program NAME_fuzzer
# and adds it to the target fuzzers. Without FLOCKFORK_FUZZ it is compiled but not linked.
add_custom_target(fuzzers)
function(flockfork_add_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;LIBRARIES")
  if(FLOCKFORK_FUZZ)
    add_executable(${name}_fuzzer ${arg_SOURCES})
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name}_fuzzer PROPERTIES
      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
    add_dependencies(fuzzers ${name}_fuzzer)
  elseif(FLOCKFORK_BUILD_TESTS)
    add_library(${name}_fuzzer OBJECT ${arg_SOURCES})
  else()
    return()
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE ${arg_LIBRARIES})
endfunction()

# flockfork_install_target(TARGET [INSTALL_OPTION...]) installs TARGET in bin or lib, and adds it to
# the target installed_programs.
add_custom_target(installed_programs)
function(flockfork_install_target target)
  install(TARGETS ${target} ${ARGN} RUNTIME DESTINATION bin LIBRARY DESTINATION lib)
  add_dependencies(installed_programs ${target})
endfunction()

# flockfork_add_test_guests(SUFFIX) builds each NAME.c below the current directory as the program NAME,
# linked to libflockfork, in the corresponding build directory. Its target is NAME_SUFFIX,
# and SUFFIX_programs builds them all.
function(flockfork_add_test_guests suffix)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.c)
  list(FILTER sources EXCLUDE REGEX "/libraries/[^/]*$")
  add_custom_target(${suffix}_programs)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM name)
    add_executable(${name}_${suffix} ${source})
    set_target_properties(${name}_${suffix} PROPERTIES
      OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    target_include_directories(${name}_${suffix} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_compile_definitions(${name}_${suffix} PRIVATE _GNU_SOURCE)
    target_link_libraries(${name}_${suffix} PRIVATE flockfork Threads::Threads m)
    add_dependencies(${suffix}_programs ${name}_${suffix})
  endforeach()
endfunction()
