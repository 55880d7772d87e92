neurocut_add_library(cluster neurocut_gateway neurocut_partition neurocut_runtime neurocut_transport
                     tomlplusplus::tomlplusplus)
