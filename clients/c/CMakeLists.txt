cmake_minimum_required(VERSION 3.16)
project(KoruAgent VERSION 0.2.0 LANGUAGES C)

include(GNUInstallDirs)
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(KORU_CJSON REQUIRED IMPORTED_TARGET GLOBAL libcjson>=1.7.13)

add_library(koru_agent src/connection.c src/loader.c src/messages.c src/runner.c src/socket.c)
add_library(koru::agent ALIAS koru_agent)
set_target_properties(koru_agent PROPERTIES EXPORT_NAME agent POSITION_INDEPENDENT_CODE ON C_STANDARD 11)
target_compile_definitions(koru_agent PRIVATE _GNU_SOURCE)
target_include_directories(koru_agent PUBLIC
  $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(koru_agent PRIVATE PkgConfig::KORU_CJSON Threads::Threads)

install(TARGETS koru_agent EXPORT KoruAgentTargets)
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT KoruAgentTargets NAMESPACE koru:: DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/KoruAgent)
install(FILES cmake/KoruAgentConfig.cmake DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/KoruAgent)

if(CMAKE_SOURCE_DIR STREQUAL PROJECT_SOURCE_DIR)
  add_subdirectory(examples)
  enable_testing()
  add_executable(runner_test tests/runner_test.c)
  target_link_libraries(runner_test koru::agent)
  add_test(NAME runner_test COMMAND runner_test)
  set_tests_properties(runner_test PROPERTIES TIMEOUT 180)
endif()
