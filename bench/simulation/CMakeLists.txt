add_executable(simulate_load main.cc benchmark_run.cc caching_network.cc client_path.cc faults.cc
                             noise_profiles.cc open_loop_load.cc row_scaling.cc run_summary.cc
                             trace_collector.cc usage_recorder.cc)
target_link_libraries(simulate_load PRIVATE neurocut_simulation neurocut_traffic CLI11::CLI11)
target_compile_definitions(simulate_load PRIVATE
                           NEUROCUT_DEFAULT_MODEL="${CMAKE_CURRENT_SOURCE_DIR}/small-stand-in.toml")
