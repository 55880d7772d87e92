add_executable(model_shape model_shape.cc)
target_link_libraries(model_shape PRIVATE neurocut_reference neurocut_traffic CLI11::CLI11)

add_executable(model_learning model_learning.cc)
target_link_libraries(model_learning PRIVATE neurocut_reference neurocut_traffic CLI11::CLI11)
add_executable(model_load model_load.cc)
target_link_libraries(model_load PRIVATE neurocut_engine neurocut_plan)

add_executable(model_regulation model_regulation.cc)
target_link_libraries(model_regulation PRIVATE neurocut_reference CLI11::CLI11)
