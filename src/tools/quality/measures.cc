#include "tools/quality/measures.h"

namespace neurocut::tools {

Measures ComputeMeasures(const ScoreTotals& totals, const std::optional<Ranking>& ranking,
                         double max_false_positive_rate) {
  Measures measures{.totals = totals};
  if (const ScoreSums sums = totals.SumBins(); sums.weight > 0) {
    measures.log_loss = sums.GetLogLoss();
    measures.mean_score = sums.GetMeanScore();
    measures.positive_rate = sums.GetPositiveRate();
    measures.calibration_error = totals.ComputeCalibrationError();
  }
  if (ranking) {
    measures.auc = ranking->ComputeAuc();
    measures.average_precision = ranking->ComputeAveragePrecision();
    const OperatingPoint point = ranking->FindOperatingPoint(max_false_positive_rate);
    measures.recall = point.recall;
    if (point.recall > 0) measures.threshold = point.threshold;
  }
  return measures;
}

}  // namespace neurocut::tools
