add_library(neurocut_peers STATIC matrix_network.cc matrix_scorer.cc)
target_compile_options(neurocut_peers PUBLIC -fopenmp)
target_link_libraries(neurocut_peers PUBLIC neurocut_engine_test_support neurocut_traffic
                                            CLI11::CLI11)

add_executable(record_training record_training.cc)
target_link_libraries(record_training PRIVATE neurocut_peers)

# bench/peers/run sets this. The default build does not depend on the peers.
set(NEUROCUT_PEERS_PREFIX "" CACHE PATH "Installation prefix of GraphBLAS and MKL")
if(NEUROCUT_PEERS_PREFIX)
  add_executable(compare_forward compare_forward.cc graphblas_peer.cc mkl_peer.cc)
  target_include_directories(compare_forward SYSTEM
                             PRIVATE ${NEUROCUT_PEERS_PREFIX}/include/suitesparse)
  # The prefix has its own Abseil and fmt, which must not hide the system's.
  target_compile_options(compare_forward PRIVATE -idirafter${NEUROCUT_PEERS_PREFIX}/include)
  target_link_libraries(
    compare_forward PRIVATE neurocut_peers ${NEUROCUT_PEERS_PREFIX}/lib/libgraphblas.so
    ${NEUROCUT_PEERS_PREFIX}/lib/libmkl_rt.so ${NEUROCUT_PEERS_PREFIX}/lib/libomp.so)
endif()
