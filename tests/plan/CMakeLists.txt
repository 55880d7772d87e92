neurocut_add_test(plan neurocut_plan neurocut_reference neurocut_test_support)
target_compile_definitions(plan_test PRIVATE EXAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
