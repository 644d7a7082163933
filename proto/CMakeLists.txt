file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_sources)
foreach(schema ${schemas})
  cmake_path(GET schema STEM stem)
  list(APPEND generated_sources ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb.cc
                                ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated_sources}
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${PROJECT_BINARY_DIR} ${schemas}
  DEPENDS ${schemas})

add_library(vmesh_proto STATIC ${generated_sources})
target_compile_options(vmesh_proto PRIVATE -w)
target_include_directories(vmesh_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(vmesh_proto PUBLIC protobuf::libprotobuf)
