add_layer(vmesh_io vmesh_protocol vmesh_web OpenSSL::SSL PkgConfig::IO_PACKAGES spdlog::spdlog
          Threads::Threads)

# Optional, because it exists only for x86-64. Without it, HTTPS uses OpenSSL's slower AES-GCM.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(vmesh_io PRIVATE ${IPSEC_MB_LIBRARY})
  set_source_files_properties(security/aes_gcm_engine.cc PROPERTIES
                              COMPILE_DEFINITIONS VMESH_HAVE_IPSEC_MB)
endif()
