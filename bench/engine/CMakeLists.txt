add_executable(engine_benchmark main.cc)
target_link_libraries(engine_benchmark PRIVATE neurocut_engine_test_support neurocut_traffic
                                               CLI11::CLI11)

add_executable(step_benchmark step_benchmark.cc)
target_link_libraries(step_benchmark PRIVATE neurocut_engine_test_support neurocut_traffic
                                             CLI11::CLI11)
