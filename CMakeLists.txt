cmake_minimum_required(VERSION 3.25)
project(neurocut VERSION 0.1.0 LANGUAGES C CXX)

option(NEUROCUT_BUILD_TESTS "Build the tests and microbenchmarks" ON)
option(NEUROCUT_FUZZ "Build the libFuzzer targets of tests/fuzz; needs Clang" OFF)
set(NEUROCUT_SANITIZER "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/modules.cmake)

neurocut_add_subdirectories(src)
if(NEUROCUT_BUILD_TESTS)
  enable_testing()
  neurocut_add_subdirectories(tests)
  neurocut_add_subdirectories(bench)
endif()
