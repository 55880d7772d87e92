neurocut_add_library(client neurocut_http neurocut_model neurocut_transport ${CSV_LIBRARY})
