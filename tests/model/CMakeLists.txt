neurocut_add_test(model neurocut_test_support)
target_compile_definitions(model_test PRIVATE EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
