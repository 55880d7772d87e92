# The linker takes no object from a library for the symbols that release.cc already defines.
add_executable(neurocut_next release.cc ${PROJECT_SOURCE_DIR}/src/tools/cli/main.cc)
target_compile_definitions(neurocut_next PRIVATE NEUROCUT_VERSION="${PROJECT_VERSION}-next")
target_link_libraries(neurocut_next PRIVATE neurocut_cli)
