neurocut_add_library(node neurocut_client neurocut_cluster neurocut_consensus neurocut_gateway
                     neurocut_export neurocut_protocol neurocut_transport)
