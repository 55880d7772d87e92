neurocut_add_library(http neurocut_base Boost::headers nlohmann_json::nlohmann_json
                     simdjson::simdjson)
