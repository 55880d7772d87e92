// Products by SuiteSparse:GraphBLAS. No operand or result is copied or sorted.
#include <complex>  // GraphBLAS.h includes it, and it needs C++ linkage.
#include <deque>
#include <memory>

#include "bench/peers/matrix_scorer.h"

extern "C" {
#include <GraphBLAS.h>
}

#define CHECK_GRAPHBLAS(call) NEUROCUT_CHECK((call) == GrB_SUCCESS)

namespace neurocut {
namespace {

struct PackedArrays {
  GrB_Index* offsets;
  GrB_Index* columns;
  void* values;
};

GrB_Matrix CreateMatrix(GrB_Index row_count, GrB_Index column_count) {
  GrB_Matrix matrix = nullptr;
  CHECK_GRAPHBLAS(GrB_Matrix_new(&matrix, GrB_FP32, row_count, column_count));
  CHECK_GRAPHBLAS(GxB_Matrix_Option_set_INT32(matrix, GxB_SPARSITY_CONTROL, GxB_SPARSE));
  return matrix;
}

// Frees `matrix` without its arrays, whose rows may be unsorted.
PackedArrays ReleaseArrays(GrB_Matrix matrix) {
  PackedArrays arrays{};
  GrB_Index offset_bytes = 0;
  GrB_Index column_bytes = 0;
  GrB_Index value_bytes = 0;
  bool is_unsorted = false;
  CHECK_GRAPHBLAS(GxB_Matrix_unpack_CSR(matrix, &arrays.offsets, &arrays.columns, &arrays.values,
                                        &offset_bytes, &column_bytes, &value_bytes, nullptr,
                                        &is_unsorted, nullptr));
  CHECK_GRAPHBLAS(GrB_Matrix_free(&matrix));
  return arrays;
}

// An input matrix over arrays that outlive it.
class MatrixView {
 public:
  MatrixView(GrB_Index row_count, GrB_Index column_count, PackedArrays arrays)
      : matrix_(CreateMatrix(row_count, column_count)) {
    const GrB_Index entry_count = arrays.offsets[row_count];
    CHECK_GRAPHBLAS(GxB_Matrix_pack_CSR(matrix_, &arrays.offsets, &arrays.columns, &arrays.values,
                                        (row_count + 1) * sizeof(GrB_Index),
                                        entry_count * sizeof(GrB_Index),
                                        entry_count * sizeof(float), false, false, nullptr));
  }
  MatrixView(const MatrixView&) = delete;
  ~MatrixView() { ReleaseArrays(matrix_); }

  GrB_Matrix get() const { return matrix_; }

 private:
  GrB_Matrix matrix_;
};

engine::HugePageArray<GrB_Index> WidenIndices(std::span<const int32_t> indices) {
  engine::HugePageArray<GrB_Index> result(indices.size());
#pragma omp parallel for
  for (size_t index = 0; index < indices.size(); ++index) result[index] = indices[index];
  return result;
}

// Version 9 of the library has only 64-bit indices.
struct WeightMatrix {
  explicit WeightMatrix(LayerMatrix& matrix)
      : layer(matrix),
        offsets(WidenIndices(matrix.offsets.span())),
        columns(WidenIndices(matrix.columns.span())),
        view(matrix.row_count, matrix.column_count,
             {offsets.data(), columns.data(), matrix.weights.data()}) {}

  const LayerMatrix& layer;
  engine::HugePageArray<GrB_Index> offsets;
  engine::HugePageArray<GrB_Index> columns;
  MatrixView view;
};

class GraphBlasProduct {
 public:
  GraphBlasProduct(GrB_Desc_Value algorithm, int thread_count) : thread_count_(thread_count) {
    CHECK_GRAPHBLAS(GrB_Descriptor_new(&descriptor_));
    CHECK_GRAPHBLAS(GrB_Descriptor_set(descriptor_, GxB_AxB_METHOD, algorithm));
    CHECK_GRAPHBLAS(GxB_Context_new(&context_));
    CHECK_GRAPHBLAS(GxB_Context_set_INT32(context_, GxB_CONTEXT_NTHREADS, thread_count));
  }
  GraphBlasProduct(const GraphBlasProduct&) = delete;
  ~GraphBlasProduct() {
    GrB_Descriptor_free(&descriptor_);
    GxB_Context_free(&context_);
  }

  void MultiplyRows(std::span<const SparseRow> rows, const WeightMatrix& weights,
                    std::span<SparseRow> sums) {
    CHECK_GRAPHBLAS(GxB_Context_engage(context_));
    const PackedArrays product = ComputeProduct(rows, weights);
    CHECK_GRAPHBLAS(GxB_Context_disengage(context_));
    SelectSums(product.offsets, product.columns, static_cast<const float*>(product.values),
               weights.layer.max_inactive_sum, thread_count_, sums);
    std::free(product.offsets);
    std::free(product.columns);
    std::free(product.values);
  }

 private:
  PackedArrays ComputeProduct(std::span<const SparseRow> rows, const WeightMatrix& weights) {
    operand_.AssignRows(rows, thread_count_);
    const MatrixView operand(
        rows.size(), weights.layer.row_count,
        {operand_.offsets.data(), operand_.columns.data(), operand_.values.data()});
    GrB_Matrix product = CreateMatrix(rows.size(), weights.layer.column_count);
    CHECK_GRAPHBLAS(GrB_mxm(product, nullptr, nullptr, GrB_PLUS_TIMES_SEMIRING_FP32, operand.get(),
                            weights.view.get(), descriptor_));
    return ReleaseArrays(product);
  }

  int thread_count_;
  GrB_Descriptor descriptor_ = nullptr;
  GxB_Context context_ = nullptr;
  CompressedRows<GrB_Index> operand_;
};

}  // namespace

std::vector<ScoringMethod> CreateGraphBlasMethods(MatrixNetwork& network) {
  CHECK_GRAPHBLAS(GrB_init(GrB_NONBLOCKING));
  const auto weights = std::make_shared<std::deque<WeightMatrix>>();
  for (LayerMatrix& matrix : network.matrices) weights->emplace_back(matrix);
  const auto create_scorer = [&network, weights](GrB_Desc_Value algorithm, int thread_count) {
    const auto product = std::make_shared<GraphBlasProduct>(algorithm, thread_count);
    return CreateMatrixScorer(network, thread_count, [=](auto rows, size_t index, auto sums) {
      product->MultiplyRows(rows, (*weights)[index], sums);
    });
  };
  return {{"GrB_mxm, default", std::bind_front(create_scorer, GxB_DEFAULT)},
          {"GrB_mxm, hash", std::bind_front(create_scorer, GxB_AxB_HASH)},
          {"GrB_mxm, Gustavson", std::bind_front(create_scorer, GxB_AxB_GUSTAVSON)}};
}

}  // namespace neurocut
