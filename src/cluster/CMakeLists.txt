neurocut_add_library(cluster neurocut_api neurocut_plan neurocut_runtime neurocut_transport
                     tomlplusplus::tomlplusplus)
