cmake_minimum_required(VERSION 3.16)
project(Picker LANGUAGES CXX)

if(NOT TARGET koru::agent)
  find_package(KoruAgent REQUIRED)
endif()
add_executable(picker picker.cpp)
target_compile_features(picker PRIVATE cxx_std_17)
target_link_libraries(picker koru::agent)
