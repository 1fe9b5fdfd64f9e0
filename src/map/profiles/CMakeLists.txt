set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS built_in_profiles.toml)
file(READ built_in_profiles.toml profile_text)
file(CONFIGURE OUTPUT built_in_profiles.cc @ONLY CONTENT [[
namespace flockfork {
extern const char* const kBuiltInProfileText = R"toml(@profile_text@)toml";
}
]])
add_library(ff_map_profile_text STATIC ${CMAKE_CURRENT_BINARY_DIR}/built_in_profiles.cc)
target_link_libraries(ff_map PUBLIC ff_config ff_map_profile_text)
