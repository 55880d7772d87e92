# Parsing library headers is three quarters of a typical file's compile time, so all modules share
# one precompiled header, and all test programs another. They hold no header of this project, so an
# edit never rebuilds them. scripts/lint compiles without them, and so finds missing includes.
set(common_headers
    <algorithm> <array> <atomic> <bit> <charconv> <chrono> <cmath> <deque> <filesystem> <fstream>
    <functional> <future> <list> <map> <memory> <mutex> <numeric> <optional> <random> <ranges> <set>
    <span> <sstream> <string> <thread> <variant> <vector>
    <absl/cleanup/cleanup.h> <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h>
    <absl/functional/function_ref.h> <absl/status/statusor.h> <absl/strings/str_split.h>
    <fmt/format.h> <fmt/ranges.h> <spdlog/spdlog.h>
    <google/protobuf/generated_message_reflection.h> <google/protobuf/message.h>
    <google/protobuf/extension_set.h> <google/protobuf/unknown_field_set.h>)

function(neurocut_add_precompiled_header name)
  set(source ${PROJECT_BINARY_DIR}/generated/${name}.cc)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(${name} OBJECT ${source})
  target_link_libraries(${name} PRIVATE fmt::fmt spdlog::spdlog)
  target_precompile_headers(${name} PRIVATE ${ARGN})
endfunction()

neurocut_add_precompiled_header(module_headers ${common_headers})
if(NEUROCUT_BUILD_TESTS)
  neurocut_add_precompiled_header(test_headers ${common_headers} <gmock/gmock.h> <gtest/gtest.h>)
  target_link_libraries(test_headers PRIVATE GTest::gmock)
endif()
