neurocut_add_library(client neurocut_api neurocut_model neurocut_transport ${CSV_LIBRARY})
