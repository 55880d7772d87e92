// Clang mangles this function differently than g++, which built Debian's libfmt. Without this
// definition, a Clang build that calls fmt::format_to does not link.
#ifdef __clang__
#include <fmt/format.h>

template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                            fmt::format_args, fmt::detail::locale_ref);
#endif
