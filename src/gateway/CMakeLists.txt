neurocut_add_library(gateway neurocut_http neurocut_model neurocut_runtime neurocut_transport
                     ${PROMETHEUS_CORE_LIBRARY})
