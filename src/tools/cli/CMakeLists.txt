# Each *_command.cc file defines Add<Name>Command, which main.cc calls.
neurocut_add_library(cli neurocut_base CLI11::CLI11)

target_link_libraries(neurocut_cli PUBLIC neurocut_archive)
target_link_libraries(neurocut_cli PUBLIC neurocut_bench)
target_link_libraries(neurocut_cli PUBLIC neurocut_client)
target_link_libraries(neurocut_cli PUBLIC neurocut_evaluate)
target_link_libraries(neurocut_cli PUBLIC neurocut_file_scoring)
target_link_libraries(neurocut_cli PUBLIC neurocut_file_training)
target_link_libraries(neurocut_cli PUBLIC neurocut_ingest)
target_link_libraries(neurocut_cli PUBLIC neurocut_inspect)
target_link_libraries(neurocut_cli PUBLIC neurocut_export)
target_link_libraries(neurocut_cli PUBLIC neurocut_launcher)
target_link_libraries(neurocut_cli PUBLIC neurocut_plan)
target_link_libraries(neurocut_cli PUBLIC neurocut_import)
target_link_libraries(neurocut_cli PUBLIC neurocut_verify)

add_executable(neurocut main.cc)
target_compile_definitions(neurocut PRIVATE NEUROCUT_VERSION="${PROJECT_VERSION}")
target_link_libraries(neurocut PRIVATE neurocut_cli)
# For MapCodeToHugePages.
target_link_options(neurocut PRIVATE LINKER:-z,max-page-size=0x200000 LINKER:-z,separate-code)
