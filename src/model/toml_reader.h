// Typed, range-checked reading of a TOML document, with detection of unknown keys.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace neurocut::model {

// A `path` is a dotted key such as "network.seed" or "nodes[2].name". A Read method returns nullopt
// for an absent key, and also for an invalid value, which Finish then reports. Not thread-safe.
class TomlReader {
 public:
  // Fails with kInvalidArgument, naming the line, on a syntax error.
  static StatusOr<TomlReader> Parse(std::string_view text);

  TomlReader(TomlReader&&) noexcept;
  ~TomlReader();

  bool HasKey(std::string_view path);
  // Makes Finish fail if the key is absent.
  void RequireKey(std::string_view path);
  // Makes Finish fail with "`path` must be `expected`". The key must be present.
  void RejectValue(std::string_view path, std::string_view expected);
  // Returns the size of an array of tables, and 0 for an absent key or an invalid value.
  size_t CountTables(std::string_view path);

  std::optional<bool> ReadBoolean(std::string_view path);
  std::optional<int64_t> ReadInteger(std::string_view path, int64_t minimum, int64_t maximum);
  std::optional<double> ReadNumber(std::string_view path, double minimum, double maximum);
  std::optional<std::vector<double>> ReadNumbers(std::string_view path, double minimum,
                                                 double maximum);
  // Accepts an array of `count` numbers, or one number that stands for `count` equal ones.
  std::optional<std::vector<double>> ReadRepeatedNumber(std::string_view path, size_t count,
                                                        double minimum, double maximum);
  std::optional<std::string> ReadString(std::string_view path);
  std::optional<std::vector<std::string>> ReadStrings(std::string_view path);

  // Fails with kInvalidArgument for the first invalid value, or for a key that was never read.
  Status Finish() const;

 private:
  class Document;

  explicit TomlReader(std::unique_ptr<Document> document);

  std::unique_ptr<Document> document_;
};

}  // namespace neurocut::model
