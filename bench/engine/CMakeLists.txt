add_library(engine_benchmark_main OBJECT benchmark_main.cc)
target_link_libraries(engine_benchmark_main PUBLIC neurocut_engine_test_support neurocut_traffic
                                                   CLI11::CLI11)

add_executable(engine_benchmark main.cc)
target_link_libraries(engine_benchmark PRIVATE engine_benchmark_main)

add_executable(step_benchmark step_benchmark.cc)
target_link_libraries(step_benchmark PRIVATE engine_benchmark_main)
