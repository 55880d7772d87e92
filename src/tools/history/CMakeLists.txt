neurocut_add_library(history neurocut_traffic protobuf::libprotobuf PkgConfig::zstd)
