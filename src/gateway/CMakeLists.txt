neurocut_add_library(gateway neurocut_http neurocut_model neurocut_runtime neurocut_transport
                     PkgConfig::nghttp2 ${PROMETHEUS_CORE_LIBRARY})
set_source_files_properties(inference/inference.cc PROPERTIES COMPILE_DEFINITIONS
                            NEUROCUT_VERSION="${PROJECT_VERSION}")
include(status_page/embed.cmake)
