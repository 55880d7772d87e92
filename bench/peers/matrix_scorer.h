// The forward pass in float32, as one sparse matrix product for each layer.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "bench/peers/matrix_network.h"
#include "model/rows.h"

namespace neurocut {

// Writes one logit for each row. Not thread-safe.
using Scorer = std::function<void(const model::RowBatch& rows, std::span<float> logits)>;

struct ScoringMethod {
  std::string name;
  // Each call of the result uses `thread_count` threads. Different results may run concurrently.
  std::function<Scorer(int thread_count)> create_scorer;
};

using SparseRow = std::vector<model::Input>;

// Multiplies `rows` by a matrix of the network, and appends to sums[i] the columns and values of
// row i of the product that exceed the matrix's max_inactive_sum, in any order.
using MatrixProduct = std::function<void(std::span<const SparseRow> rows, size_t matrix_index,
                                         std::span<SparseRow> sums)>;

// `network` must outlive the result.
Scorer CreateMatrixScorer(const MatrixNetwork& network, int thread_count, MatrixProduct multiply);

// `network` must outlive the results, which use its arrays without changing them.
std::vector<ScoringMethod> CreateGraphBlasMethods(MatrixNetwork& network);
std::vector<ScoringMethod> CreateMklProductMethods(MatrixNetwork& network);
std::vector<ScoringMethod> CreateMklScatterMethods(const MatrixNetwork& network);

// The left operand of a product, as compressed sparse rows.
template <typename Index>
struct CompressedRows {
  void AssignRows(std::span<const SparseRow> rows, int thread_count) {
    offsets.assign(1, 0);
    for (const SparseRow& row : rows) offsets.push_back(offsets.back() + row.size());
    columns.resize(offsets.back());
    values.resize(offsets.back());
#pragma omp parallel for num_threads(thread_count)
    for (size_t index = 0; index < rows.size(); ++index) {
      std::ranges::transform(rows[index], columns.begin() + offsets[index], &model::Input::neuron);
      std::ranges::transform(rows[index], values.begin() + offsets[index], &model::Input::value);
    }
  }

  std::vector<Index> offsets;
  std::vector<Index> columns;
  std::vector<float> values;
};

// Appends the entries of one row that exceed `max_inactive_sum`.
template <typename Index>
void AppendSums(const Index* columns, std::span<const float> values, float max_inactive_sum,
                SparseRow& sums) {
  const size_t count = values.size();
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) {
    if (values[index] > max_inactive_sum) [[unlikely]] {
      sums.emplace_back(static_cast<model::NeuronId>(columns[index]), values[index]);
    }
  }
}

// Appends to sums[i] the entries of row i of a product that exceed `max_inactive_sum`.
template <typename Index>
void SelectSums(const Index* offsets, const Index* columns, const float* values,
                float max_inactive_sum, int thread_count, std::span<SparseRow> sums) {
#pragma omp parallel for num_threads(thread_count)
  for (size_t row = 0; row < sums.size(); ++row) {
    AppendSums(columns + offsets[row], {values + offsets[row], values + offsets[row + 1]},
               max_inactive_sum, sums[row]);
  }
}

}  // namespace neurocut
