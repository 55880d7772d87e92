#pragma once

#include <string>
#include <vector>

namespace neurocut::tools {

// A shell expands layer-*.tsv to 1, 10, 2, which would silently give another network. So this sorts
// `paths` by the first number in which they differ, if those numbers are layer indices: they count
// from 0 or 1 in equal steps to 10 or more. Other numbers, such as layer sizes, say nothing about
// the order. Returns whether the order changed.
bool SortLayerFiles(std::vector<std::string>& paths);

}  // namespace neurocut::tools
