# FLOCKFORK_PRECOMPILE_HEADERS shortens a Clang build by about 40% (journal/test-suite-cost.md).
# It is off by default because it hides missing includes, and has no effect with a compiler launcher
# because ccache would stop caching. Turn it on for cold builds, as scripts/test.sh does.
if(FLOCKFORK_PRECOMPILE_HEADERS AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  # Clang requires that these options agree between the header and its users.
  add_compile_options(-fPIC -pthread)
  file(CONFIGURE OUTPUT precompiled_headers.cc CONTENT "")
  add_library(precompiled_headers OBJECT ${PROJECT_BINARY_DIR}/precompiled_headers.cc)
  target_link_libraries(precompiled_headers PRIVATE GTest::gmock spdlog::spdlog)
  target_precompile_headers(precompiled_headers PRIVATE
    <algorithm> <chrono> <filesystem> <future> <random> <ranges> <span> <thread>
    <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h> <absl/status/statusor.h>
    <absl/strings/str_format.h> <absl/strings/str_join.h> <absl/strings/str_split.h>
    <gmock/gmock.h> <google/protobuf/generated_message_reflection.h>
    <google/protobuf/extension_set.h> <google/protobuf/message.h> <grpcpp/grpcpp.h>
    <spdlog/spdlog.h>)
endif()

function(flockfork_use_precompiled_headers target)
  if(TARGET precompiled_headers)
    target_precompile_headers(${target} REUSE_FROM precompiled_headers)
  endif()
endfunction()
