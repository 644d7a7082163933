add_layer(vmesh_app vmesh_io CLI11::CLI11 PkgConfig::APP_PACKAGES)
target_precompile_headers(vmesh_app PRIVATE ${COMMON_HEADERS} ${NETWORK_HEADERS}
                          <nlohmann/json.hpp>)

add_executable(vmesh cli/main.cc)
set_source_files_properties(cli/main.cc host/process_config.cc
                            PROPERTIES COMPILE_DEFINITIONS VMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(vmesh PRIVATE vmesh_app)

# Only vmesh-media links the FFmpeg libraries, whose loading costs every process time and memory.
file(GLOB media_sources CONFIGURE_DEPENDS media/*.cc)
add_executable(vmesh-media ${media_sources})
target_link_libraries(vmesh-media PRIVATE vmesh_app PkgConfig::MEDIA_PACKAGES yuv)
target_precompile_headers(vmesh-media REUSE_FROM vmesh_app)
add_dependencies(vmesh vmesh-media)
