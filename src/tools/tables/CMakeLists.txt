neurocut_add_library(tables neurocut_client ${CSV_LIBRARY})
