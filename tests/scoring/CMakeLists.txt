set(NEUROCUT_SHARDS_TESTS ON)
neurocut_add_test(scoring neurocut_simulation)
target_sources(scoring_test PRIVATE loaded_cluster.cc)
