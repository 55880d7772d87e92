neurocut_add_library(ingest neurocut_file_training neurocut_roles PkgConfig::rdkafka
                     ${ROCKSDB_LIBRARY})
