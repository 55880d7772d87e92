neurocut_add_library(engine neurocut_model hwy::hwy Boost::headers)

# Rank lookups need a population count. Without this flag each one is a call into libgcc.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_options(neurocut_engine PRIVATE -mpopcnt)
endif()
