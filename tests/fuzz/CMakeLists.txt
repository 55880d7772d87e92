# Each *_fuzzer.cc is a libFuzzer target, which scripts/fuzz builds and runs. Without NEUROCUT_FUZZ
# they are compiled but not linked, so that they keep up with the code.
function(neurocut_add_fuzzer name)
  if(NEUROCUT_FUZZ)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cc)
  endif()
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

add_library(neurocut_fuzz_disk STATIC ../simulation/simulated_disk.cc)
target_include_directories(neurocut_fuzz_disk PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(neurocut_fuzz_disk PUBLIC neurocut_storage)

neurocut_add_fuzzer(body neurocut_api)
neurocut_add_fuzzer(checkpoint neurocut_fuzz_disk)
neurocut_add_fuzzer(connection neurocut_api)
neurocut_add_fuzzer(frame neurocut_transport)
neurocut_add_fuzzer(pass neurocut_engine_test_support neurocut_test_support)
neurocut_add_fuzzer(log neurocut_fuzz_disk)
target_sources(log_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/replication/applied_batch_table.cc
                                  ${PROJECT_SOURCE_DIR}/src/replication/applied_batch_table_page.cc)
neurocut_add_fuzzer(rows neurocut_model)
neurocut_add_fuzzer(snapshot neurocut_engine neurocut_test_support)
