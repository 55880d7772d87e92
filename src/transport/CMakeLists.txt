neurocut_add_library(transport neurocut_base neurocut_model neurocut_runtime Boost::headers
                     OpenSSL::SSL OpenSSL::Crypto)
