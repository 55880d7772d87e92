foreach(program make_network metis_cut)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE neurocut_plan neurocut_test_support CLI11::CLI11)
endforeach()
