// Products by Intel MKL, with 32-bit indices.
#include <mkl.h>

#include <memory>

#include "bench/peers/matrix_scorer.h"

#define CHECK_MKL(call) NEUROCUT_CHECK((call) == SPARSE_STATUS_SUCCESS)

namespace neurocut {
namespace {

constexpr int32_t kElementsPerLine = engine::kCacheLineBytes / sizeof(float);

using MatrixHandle = std::shared_ptr<sparse_matrix>;

// The arrays must outlive the result.
MatrixHandle CreateMatrixView(MKL_INT row_count, MKL_INT column_count, MKL_INT* offsets,
                              MKL_INT* columns, float* values) {
  sparse_matrix_t matrix = nullptr;
  CHECK_MKL(mkl_sparse_s_create_csr(&matrix, SPARSE_INDEX_BASE_ZERO, row_count, column_count,
                                    offsets, offsets + 1, columns, values));
  return {matrix, mkl_sparse_destroy};
}

// Sparse BLAS level 3: one product of two sparse matrices.
struct SparseProduct {
  void operator()(std::span<const SparseRow> rows, size_t matrix_index, std::span<SparseRow> sums) {
    const LayerMatrix& matrix = network.matrices[matrix_index];
    mkl_set_num_threads_local(thread_count);
    operand.AssignRows(rows, thread_count);
    const MatrixHandle left =
        CreateMatrixView(rows.size(), matrix.row_count, operand.offsets.data(),
                         operand.columns.data(), operand.values.data());
    sparse_matrix_t product = nullptr;
    CHECK_MKL(mkl_sparse_spmm(SPARSE_OPERATION_NON_TRANSPOSE, left.get(),
                              weights[matrix_index].get(), &product));
    sparse_index_base_t index_base{};
    MKL_INT row_count = 0;
    MKL_INT column_count = 0;
    MKL_INT* offsets = nullptr;
    MKL_INT* end_offsets = nullptr;
    MKL_INT* columns = nullptr;
    float* values = nullptr;
    CHECK_MKL(mkl_sparse_s_export_csr(product, &index_base, &row_count, &column_count, &offsets,
                                      &end_offsets, &columns, &values));
    NEUROCUT_CHECK(index_base == SPARSE_INDEX_BASE_ZERO && end_offsets == offsets + 1);
    SelectSums(offsets, columns, values, matrix.max_inactive_sum, thread_count, sums);
    CHECK_MKL(mkl_sparse_destroy(product));
  }

  const MatrixNetwork& network;
  std::vector<MatrixHandle> weights;
  int thread_count;
  CompressedRows<MKL_INT> operand;
};

// Sparse BLAS level 1: adds each source's connections into a dense vector, and then gathers and
// clears the same elements. It builds no product matrix.
class ScatterProduct {
 public:
  ScatterProduct(const MatrixNetwork& network, int thread_count)
      : network_(network), dense_vectors_(std::make_shared<DenseVectors>(thread_count)) {
    for (engine::HugePageArray<float>& vector : *dense_vectors_) {
      vector.Grow(network.settings.neuron_count() - network.settings.input_count());
    }
  }

  void operator()(std::span<const SparseRow> rows, size_t matrix_index, std::span<SparseRow> sums) {
    const size_t thread_count = dense_vectors_->size();
#pragma omp parallel for num_threads(thread_count)
    for (size_t thread = 0; thread < thread_count; ++thread) {
      std::vector<float> values;
      const size_t end = (thread + 1) * rows.size() / thread_count;
      for (size_t row = thread * rows.size() / thread_count; row < end; ++row) {
        MultiplyRow(rows[row], network_.matrices[matrix_index], (*dense_vectors_)[thread].data(),
                    values, sums[row]);
      }
    }
  }

 private:
  using DenseVectors = std::vector<engine::HugePageArray<float>>;

  static void MultiplyRow(const SparseRow& row, const LayerMatrix& matrix, float* dense_vector,
                          std::vector<float>& values, SparseRow& sums) {
    const int32_t* const offsets = matrix.offsets.data();
    for (const model::Input& source : row) PrefetchLine(&offsets[source.neuron]);
    for (const model::Input& source : row) {
      for (int32_t index = offsets[source.neuron] & -kElementsPerLine;
           index < offsets[source.neuron + 1]; index += kElementsPerLine) {
        PrefetchLine(&matrix.columns[index]);
        PrefetchLine(&matrix.weights[index]);
      }
    }
    for (const auto [source, activation] : row) {
      const int32_t begin = offsets[source];
      cblas_saxpyi(offsets[source + 1] - begin, activation, &matrix.weights[begin],
                   &matrix.columns[begin], dense_vector);
    }
    for (const auto [source, activation] : row) {
      const size_t count = offsets[source + 1] - offsets[source];
      const int32_t* const columns = &matrix.columns[offsets[source]];
      if (values.size() < count) values.resize(count);
      cblas_sgthrz(count, dense_vector, values.data(), columns);
      AppendSums(columns, std::span(values).first(count), matrix.max_inactive_sum, sums);
    }
  }

  const MatrixNetwork& network_;
  std::shared_ptr<DenseVectors> dense_vectors_;  // One for each thread; all 0 between rows.
};

}  // namespace

std::vector<ScoringMethod> CreateMklProductMethods(MatrixNetwork& network) {
  std::vector<MatrixHandle> weights;
  weights.reserve(network.matrices.size());
  for (LayerMatrix& matrix : network.matrices) {
    weights.push_back(CreateMatrixView(matrix.row_count, matrix.column_count, matrix.offsets.data(),
                                       matrix.columns.data(), matrix.weights.data()));
  }
  const auto create_scorer = [&network, weights](int thread_count) {
    return CreateMatrixScorer(network, thread_count, SparseProduct{network, weights, thread_count});
  };
  return {{"mkl_sparse_spmm", create_scorer}};
}

std::vector<ScoringMethod> CreateMklScatterMethods(const MatrixNetwork& network) {
  const auto create_scorer = [&network](int thread_count) {
    return CreateMatrixScorer(network, thread_count, ScatterProduct(network, thread_count));
  };
  return {{"saxpyi and sgthrz", create_scorer}};
}

}  // namespace neurocut
