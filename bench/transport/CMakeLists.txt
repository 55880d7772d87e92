add_executable(link_benchmark link_benchmark.cc)
target_include_directories(link_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(link_benchmark PRIVATE neurocut_transport CLI11::CLI11)
