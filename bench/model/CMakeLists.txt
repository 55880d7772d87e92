add_executable(model_shape model_shape.cc)
target_link_libraries(model_shape PRIVATE neurocut_model CLI11::CLI11)
