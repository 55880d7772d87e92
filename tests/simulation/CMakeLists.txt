neurocut_add_library(simulation neurocut_roles neurocut_reference neurocut_test_support)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE neurocut_simulation CLI11::CLI11)

set(NEUROCUT_SHARD_COUNT 64)
neurocut_add_test(simulation neurocut_simulation)

if(NEUROCUT_SANITIZER)
  # scripts/sanitize runs these 60 seeds instead of the hundreds of RandomFaultsTest.
  add_dependencies(simulation_test simulate)
  foreach(seed RANGE 1 48 3)
    add_test(NAME simulation.seed${seed} COMMAND simulate --seed ${seed} --count 3 --threads 1)
  endforeach()
  foreach(seed RANGE 1 12 3)
    add_test(NAME simulation.admin_seed${seed}
             COMMAND simulate --admin --seed ${seed} --count 3 --threads 1)
  endforeach()
endif()
