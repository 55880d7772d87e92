neurocut_add_library(api neurocut_model neurocut_plan neurocut_runtime neurocut_transport
                     simdjson::simdjson PkgConfig::nghttp2 ${PROMETHEUS_CORE_LIBRARY})
set_source_files_properties(inference/inference.cc PROPERTIES COMPILE_DEFINITIONS
                            NEUROCUT_VERSION="${PROJECT_VERSION}")
# Enables `#pragma omp simd`, without the OpenMP runtime.
set_source_files_properties(absent_field_tracker.cc PROPERTIES COMPILE_OPTIONS -fopenmp-simd
                            SKIP_PRECOMPILE_HEADERS ON)
include(status_page/embed.cmake)
