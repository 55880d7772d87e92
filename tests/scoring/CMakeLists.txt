set(NEUROCUT_SHARD_COUNT 16)
neurocut_add_test(scoring neurocut_simulation)
target_sources(scoring_test PRIVATE loaded_cluster.cc)
