add_executable(hardware_limits hardware_limits.cc)
target_link_libraries(hardware_limits PRIVATE neurocut_engine CLI11::CLI11)
