"""Replays the steps on ExactModel, and compares every score, digest and work limit refusal."""

from check_batches import is_first_acknowledgement
from check_report import Rule
from check_versions import group_operations
from exact_arithmetic import get_float32_bits
from request_rows import generate_content

FLOAT64_TOLERANCE = 1e-5


def evaluate_request(operation, model):
    """Returns the evaluations and labels of the rows, or empty lists if a row is invalid."""
    content = generate_content(operation.content_seed)
    if not content.is_valid:
        return [], []
    return [model.evaluate_row(inputs) for inputs in model.encode_rows(content)], content.labels


def is_over_work_limit(evaluations):
    return any(evaluation.is_over_work_limit for evaluation in evaluations)


def check_scores(rule, operation, evaluations, report):
    expected = {
        "logits": [evaluation.logit for evaluation in evaluations],
        "scores": [evaluation.score for evaluation in evaluations],
    }
    is_equal = all(
        list(map(get_float32_bits, operation.response.get(key, [])))
        == list(map(get_float32_bits, values))
        for key, values in expected.items()
    )
    report.check_rule(rule, is_equal, operation, first_expected_logits=expected["logits"][:4])


def replay_step(acks, first_acknowledgements, model, report):
    step_evaluations, step_labels = [], []
    for ack in acks:
        evaluations, labels = evaluate_request(ack, model)
        report.check_rule(Rule.WORK_LIMIT, not is_over_work_limit(evaluations), ack)
        for operation in first_acknowledgements[ack.batch_id]:
            if operation.options.get("return_scores"):
                check_scores(Rule.TRAINING_SCORE, operation, evaluations, report)
        step_evaluations += evaluations
        step_labels += labels
    if step_labels:
        model.apply_step(step_evaluations, step_labels)


def check_reads(operations, model, report):
    """`operations` are the responses that state the model's current version."""
    is_float64_checked = False  # It visits every neuron, so it runs on one row of each version.
    for operation in operations:
        if operation.route == "status":
            for rule, key, expected in [
                (Rule.DIGEST, "digest", model.get_digest()),
                (Rule.APPLIED_ROWS, "applied_rows", model.applied_rows),
            ]:
                is_equal = operation.response[key] == expected
                report.check_rule(rule, is_equal, operation, expected=expected)
        elif operation.route == "score":
            evaluations, _ = evaluate_request(operation, model)
            check_scores(Rule.SCORE, operation, evaluations, report)
            report.check_rule(Rule.WORK_LIMIT, not is_over_work_limit(evaluations), operation)
            if evaluations and not is_float64_checked:
                is_float64_checked = True
                inputs = model.encode_rows(generate_content(operation.content_seed))[0]
                error = abs(model.compute_float64_score(inputs) - operation.response["scores"][0])
                report.check_rule(Rule.FLOAT64, error <= FLOAT64_TOLERANCE, operation, error=error)


class LimitRefusalChecker:
    """A 413 states no version. It is justified if any version that it may have read explains it."""

    def __init__(self, operations, timelines):
        self._timelines = timelines
        self._open_refusals = []
        self._refusals_by_lower_bound = group_operations(
            (operation for operation in operations if operation.status == 413),
            lambda operation: max(timelines[operation.client_index].get_lower_bound(operation), 0),
        )

    def check_version(self, version, model, report):
        refusals = self._open_refusals + self._refusals_by_lower_bound[version]
        self._open_refusals = []
        for refusal in refusals:
            is_justified = is_over_work_limit(evaluate_request(refusal, model)[0])
            upper_bound = self._timelines[refusal.client_index].get_upper_bound(refusal)
            if is_justified or (upper_bound is not None and version >= upper_bound):
                report.check_rule(Rule.WORK_LIMIT, is_justified, refusal, upper_bound=upper_bound)
            else:
                self._open_refusals.append(refusal)


def check_replay(operations, steps, timelines, model, report):
    reads = group_operations(operations, lambda operation: operation.version)
    for operation in reads.pop(None, []):
        if operation.route == "score" and operation.status == 200:
            report.check_rule(Rule.SCORE, False, operation, missing_key="version")
    training = (operation for operation in operations if operation.route == "train")
    first_acknowledgements = group_operations(
        filter(is_first_acknowledgement, training), lambda operation: operation.batch_id
    )
    refusal_checker = LimitRefusalChecker(operations, timelines)
    for version in sorted({0, *reads, *steps}):
        replay_step(steps.get(version, []), first_acknowledgements, model, report)
        check_reads(reads[version], model, report)
        refusal_checker.check_version(version, model, report)
