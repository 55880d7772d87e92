neurocut_add_library(roles neurocut_api neurocut_cluster neurocut_consensus neurocut_scoring
                     neurocut_training)
