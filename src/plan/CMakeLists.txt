neurocut_add_library(plan neurocut_model ${METIS_LIBRARY})
