neurocut_add_library(base absl::status absl::statusor absl::strings absl::flat_hash_map
                     absl::flat_hash_set absl::cleanup fmt::fmt spdlog::spdlog PkgConfig::xxhash
                     Threads::Threads hwy::hwy)
