neurocut_add_library(engine_test_support neurocut_dataflow)
target_include_directories(neurocut_engine_test_support PUBLIC ${PROJECT_SOURCE_DIR})

set(NEUROCUT_SHARD_COUNT 16)
neurocut_add_test(engine neurocut_engine_test_support neurocut_reference neurocut_test_support
                  neurocut_traffic)
target_compile_definitions(engine_test PRIVATE EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
