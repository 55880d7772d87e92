neurocut_add_test(base neurocut_base)
