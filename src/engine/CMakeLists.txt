set(NEUROCUT_HAS_COMPILE_OPTIONS ON)
neurocut_add_library(engine neurocut_model hwy::hwy)

# Packing a record's fields into a vector register costs more than storing them one by one.
target_compile_options(neurocut_engine PRIVATE -fno-tree-slp-vectorize -Wno-missing-braces)

# Rank lookups need a population count. Without this flag each one is a call into libgcc.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_options(neurocut_engine PRIVATE -mpopcnt)
endif()
