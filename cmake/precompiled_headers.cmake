# Parsing the headers of libraries takes about half of a file's compile time, so they are precompiled
# (journal/build-and-test-time.md). Headers of the project are not, and so an edit rebuilds none.
set(base_headers
  <algorithm> <chrono> <deque> <filesystem> <functional> <future> <map> <random> <ranges> <set>
  <span> <thread> <absl/cleanup/cleanup.h> <absl/container/flat_hash_map.h>
  <absl/container/flat_hash_set.h> <absl/status/statusor.h> <absl/strings/str_format.h>
  <absl/strings/str_join.h> <absl/strings/str_split.h> <absl/synchronization/mutex.h>
  <google/protobuf/extension_set.h> <google/protobuf/generated_message_reflection.h>
  <google/protobuf/map_field_inl.h> <google/protobuf/message.h> <nlohmann/json.hpp>
  <spdlog/spdlog.h>)
set(rpc_headers ${base_headers} <grpcpp/generic/async_generic_service.h> <grpcpp/grpcpp.h>
  <grpcpp/impl/codegen/proto_utils.h> <grpcpp/support/async_unary_call.h>
  <grpcpp/support/client_callback.h> <grpcpp/support/method_handler.h>)
set(test_headers ${rpc_headers} <gmock/gmock.h>)

# Sets VARIABLE to the libraries that TARGET links, directly or indirectly.
function(flockfork_list_linked_libraries variable target)
  set(libraries "")
  set(pending_libraries ${target})
  while(pending_libraries)
    list(POP_FRONT pending_libraries library)
    if(TARGET ${library} AND NOT library IN_LIST libraries)
      list(APPEND libraries ${library})
      get_property(dependencies TARGET ${library} PROPERTY LINK_LIBRARIES)
      list(APPEND pending_libraries ${dependencies})
    endif()
  endwhile()
  set(${variable} ${libraries} PARENT_SCOPE)
endfunction()

# Gives TARGET the options that must agree between the precompiled header KIND and its users.
function(flockfork_set_header_options target kind)
  if(NOT kind STREQUAL base)
    target_compile_definitions(${target} PRIVATE GTEST_HAS_PTHREAD=1 NOMINMAX)
  endif()
  target_compile_options(${target} PRIVATE -fPIC -pthread)
  target_compile_definitions(${target} PRIVATE
    $<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>)
endfunction()

# Selects a precompiled header for TARGET by the libraries that it links. Code that runs inside a
# guest gets none: it is a shared library, or has compile options of its own, or lacks ff_base.
function(flockfork_select_precompiled_header target)
  get_target_property(type ${target} TYPE)
  get_property(own_options TARGET ${target} PROPERTY COMPILE_OPTIONS)
  get_directory_property(common_options COMPILE_OPTIONS)
  list(REMOVE_ITEM own_options ${common_options})
  flockfork_list_linked_libraries(libraries ${target})
  if(own_options STREQUAL FLOCKFORK_TEST_COMPILE_OPTIONS)
    set(kind test)
  elseif(own_options OR NOT type MATCHES "^(EXECUTABLE|OBJECT_LIBRARY|STATIC_LIBRARY)$")
    return()
  elseif(PkgConfig::grpc IN_LIST libraries)
    set(kind rpc)
  elseif(ff_base IN_LIST libraries OR protobuf::libprotobuf IN_LIST libraries)
    set(kind base)
  else()
    return()
  endif()
  flockfork_set_header_options(${target} ${kind})
  target_precompile_headers(${target} REUSE_FROM precompiled_${kind}_headers)
endfunction()

function(flockfork_select_precompiled_headers directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    flockfork_select_precompiled_header(${target})
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory IN LISTS subdirectories)
    flockfork_select_precompiled_headers(${subdirectory})
  endforeach()
endfunction()

file(CONFIGURE OUTPUT precompiled_headers.cc CONTENT "")
foreach(kind base rpc test)
  add_library(precompiled_${kind}_headers OBJECT EXCLUDE_FROM_ALL
    ${PROJECT_BINARY_DIR}/precompiled_headers.cc)
  flockfork_set_header_options(precompiled_${kind}_headers ${kind})
  target_precompile_headers(precompiled_${kind}_headers PRIVATE ${${kind}_headers})
endforeach()
target_compile_options(precompiled_test_headers PRIVATE ${FLOCKFORK_TEST_COMPILE_OPTIONS})
flockfork_select_precompiled_headers(${PROJECT_SOURCE_DIR})
