# Adds each direct subdirectory of `parent` that has a CMakeLists.txt.
function(neurocut_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the .cc and .proto files under the current directory, except main.cc, as the static
# library neurocut_<name>. The remaining arguments are the libraries that it depends on. A module
# that adds compiler options sets NEUROCUT_HAS_COMPILE_OPTIONS.
function(neurocut_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${PROJECT_BINARY_DIR}/generated/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src
              --cpp_out ${PROJECT_BINARY_DIR}/generated ${schema}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    list(APPEND sources ${stem}.cc)
  endforeach()
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
  add_library(neurocut_${name} STATIC ${sources})
  set_target_properties(neurocut_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(neurocut_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(neurocut_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
  target_link_libraries(neurocut_${name} PUBLIC ${ARGN} fmt::fmt spdlog::spdlog)
  # A precompiled header is valid only for the code generation options that it was built with.
  if(NOT NEUROCUT_HAS_COMPILE_OPTIONS)
    target_precompile_headers(neurocut_${name} REUSE_FROM module_headers)
  endif()
endfunction()

# Builds the *_test.cc files of the current directory as the test program <name>_test.
# The remaining arguments are the libraries that it depends on. A directory with slow cases sets
# NEUROCUT_SHARD_COUNT.
function(neurocut_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main rapidcheck)
  target_precompile_headers(${name}_test REUSE_FROM test_headers)
  # Instrumented programs are several times slower, so their cases always run in parallel shards.
  if(NEUROCUT_SANITIZER AND NOT NEUROCUT_SHARD_COUNT)
    set(NEUROCUT_SHARD_COUNT 16)
  endif()
  if(NOT NEUROCUT_SHARD_COUNT)
    add_test(NAME ${name} COMMAND ${name}_test)
    set(test_names ${name})
  else()
    math(EXPR last_index "${NEUROCUT_SHARD_COUNT} - 1")
    foreach(index RANGE ${last_index})
      add_test(NAME ${name}.${index}
               COMMAND env GTEST_TOTAL_SHARDS=${NEUROCUT_SHARD_COUNT} GTEST_SHARD_INDEX=${index}
                       $<TARGET_FILE:${name}_test>)
      list(APPEND test_names ${name}.${index})
    endforeach()
  endif()
  set_tests_properties(${test_names} PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1" TIMEOUT 1800)
endfunction()
