set(NEUROCUT_HAS_COMPILE_OPTIONS ON)
neurocut_add_library(dataflow neurocut_engine neurocut_plan neurocut_runtime)

# Packing a record's fields into a vector register costs more than storing them one by one.
target_compile_options(neurocut_dataflow PRIVATE -fno-tree-slp-vectorize)
# g++ vectorizes loops of unknown length only from -O3 on.
set_source_files_properties(activation_list.cc bit_columns.cc pass_payloads.cc
                            PROPERTIES COMPILE_OPTIONS -O3)
