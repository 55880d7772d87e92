set(NEUROCUT_HAS_COMPILE_OPTIONS ON)
neurocut_add_library(model neurocut_base tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json
                     Boost::headers hwy::hwy hwy::hwy_contrib ${UNISTRING_LIBRARY})

# Enables `#pragma omp simd`, without the OpenMP runtime.
target_compile_options(neurocut_model PRIVATE -fopenmp-simd)
