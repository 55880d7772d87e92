neurocut_add_library(plan neurocut_engine neurocut_model ${METIS_LIBRARY})
