neurocut_add_library(bench neurocut_tables neurocut_history nlohmann_json::nlohmann_json
                     simdjson::simdjson Boost::headers)
