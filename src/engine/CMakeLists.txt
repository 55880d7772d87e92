neurocut_add_library(engine neurocut_model hwy::hwy)
