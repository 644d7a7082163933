file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/src/(cli/main\\.cc|media/[^/]*)$")

add_library(vmesh_library STATIC ${sources})
target_include_directories(vmesh_library PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(vmesh_library PUBLIC
  vmesh_proto vmesh_web Boost::headers CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json OpenSSL::SSL
  PkgConfig::PACKAGES spdlog::spdlog Threads::Threads)

add_executable(vmesh cli/main.cc)
target_compile_definitions(vmesh PRIVATE VMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(vmesh PRIVATE vmesh_library)

# Only vmesh-media links the FFmpeg libraries, whose loading costs every process time and memory.
file(GLOB media_sources CONFIGURE_DEPENDS media/*.cc)
add_executable(vmesh-media ${media_sources})
target_link_libraries(vmesh-media PRIVATE vmesh_library PkgConfig::MEDIA_PACKAGES)
add_dependencies(vmesh vmesh-media)

# Optional, because it exists only for x86-64. Without it, HTTPS uses OpenSSL's slower AES-GCM.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(vmesh_library PRIVATE ${IPSEC_MB_LIBRARY})
  set_source_files_properties(security/aes_gcm_engine.cc PROPERTIES
                              COMPILE_DEFINITIONS VMESH_HAVE_IPSEC_MB)
endif()
