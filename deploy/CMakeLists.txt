# Installation and the Debian package.
include(GNUInstallDirs)

# The programs find each other in one directory, so only links go on the PATH.
set(program_directory lib/vmesh)
install(TARGETS vmesh vmesh-media vmesh-load vmesh-link vmesh-clock-offset
        DESTINATION ${program_directory})
install(PROGRAMS ${CMAKE_BINARY_DIR}/vmesh-bench DESTINATION ${program_directory})
foreach(program vmesh vmesh-bench)
  file(CREATE_LINK ../${program_directory}/${program} ${CMAKE_CURRENT_BINARY_DIR}/${program} SYMBOLIC)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${program} DESTINATION bin)
endforeach()

install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(FILES ${CMAKE_BINARY_DIR}/web/hls.js.LICENSE TYPE DOC OPTIONAL)
install(DIRECTORY ../docs ../scenarios TYPE DOC)
file(GLOB examples *.conf *.env *.service *.toml *.yml)
install(FILES ${examples} DESTINATION ${CMAKE_INSTALL_DOCDIR}/deploy)

# Only the package has these: they name /usr and /etc.
set(system COMPONENT system EXCLUDE_FROM_ALL)
install(FILES node.toml controller.toml etcd.env recorder.env DESTINATION share/vmesh ${system})
install(DIRECTORY DESTINATION /etc/vmesh ${system})
install(FILES vmesh-node.service vmesh-controller.service vmesh-etcd.service vmesh-recorder.service
        DESTINATION /lib/systemd/system ${system})

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS "${CMAKE_BINARY_DIR};vmesh;Unspecified;/" "${CMAKE_BINARY_DIR};vmesh;system;/")
set(CPACK_PACKAGE_CONTACT "vmesh maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Live transcoding and HLS delivery mesh for edge nodes")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Each rendition's transcoder is a leased, epoch-fenced primary with warm\nstandbys, so viewers get the same bytes through the loss of a cabinet.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, ffmpeg, iproute2, nftables, python3-matplotlib")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
include(CPack)
