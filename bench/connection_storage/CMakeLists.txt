add_executable(compare_storage main.cc source_partition.cc source_pass.cc term_codec.cc)
target_link_libraries(compare_storage PRIVATE neurocut_engine_test_support neurocut_protocol
                                              neurocut_traffic CLI11::CLI11)
# The compiler vectorizes these for this machine, as Highway does for the engine.
set_source_files_properties(source_pass.cc term_codec.cc PROPERTIES COMPILE_OPTIONS
                            "-O3;-march=native;-fno-tree-slp-vectorize")
