neurocut_add_library(wire protobuf::libprotobuf)
