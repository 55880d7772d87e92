add_executable(http_benchmark http_benchmark.cc)
target_link_libraries(http_benchmark PRIVATE neurocut_api neurocut_client CLI11::CLI11)
