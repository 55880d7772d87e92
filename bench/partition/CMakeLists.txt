foreach(program make_network metis_cut)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE neurocut_plan neurocut_test_support CLI11::CLI11)
endforeach()

add_executable(age_checkpoints age_checkpoints.cc)
target_link_libraries(age_checkpoints PRIVATE neurocut_state neurocut_transport CLI11::CLI11)
