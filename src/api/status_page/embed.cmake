# Compiles the files of the status page into the binary.
foreach(extension html css js)
  set(path ${CMAKE_CURRENT_LIST_DIR}/page.${extension})
  file(READ ${path} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
configure_file(${CMAKE_CURRENT_LIST_DIR}/page_files.h.in
               ${PROJECT_BINARY_DIR}/generated/api/status_page/page_files.h @ONLY)
