neurocut_add_library(reference neurocut_model hwy::hwy)
