neurocut_add_library(partition neurocut_model ${METIS_LIBRARY})
