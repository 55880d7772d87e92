neurocut_add_library(tables neurocut_client ${CSV_LIBRARY} PkgConfig::zlib PkgConfig::zstd)
