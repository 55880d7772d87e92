"""Checks that each batch is applied at most once, and derives the steps from acknowledgements."""

from collections import defaultdict

from check_report import Rule
from check_versions import group_operations
from history_file import NO_RESPONSE
from request_rows import generate_content

IDEMPOTENCY_SECONDS = 300


def get_applied_version(operation):
    return operation.response.get("applied_version")


def is_first_acknowledgement(operation):
    return operation.status == 200 and not operation.response["duplicate"]


def has_same_content(left, right, model):
    """Two seeds can give equal content, such as one row without inputs."""
    if left.sequences != right.sequences:
        return False
    if left.content_seed == right.content_seed:
        return True
    first, second = generate_content(left.content_seed), generate_content(right.content_seed)
    return (
        first.labels == second.labels
        and list_field_values(first) == list_field_values(second)
        and model.encode_rows(first) == model.encode_rows(second)
    )


def list_field_values(content):
    if content.rows_key != "transactions":
        return None
    return [
        {key: value for key, value in row.items() if value not in (None, "")}
        for row in content.rows
    ]


def is_content_unknown(request):
    return request.response.get("error", {}).get("code") == "batch_content_unknown"


def check_applied_batch(requests, ack, timeline, model, report):
    """`requests` share one batch id, and `ack` is one of them with an applied_version."""
    applied_version = get_applied_version(ack)
    first_count = sum(map(is_first_acknowledgement, requests))
    report.check_rule(Rule.EXACTLY_ONCE, first_count <= 1, ack, first_count=first_count)
    has_cause = any(
        (is_first_acknowledgement(request) if first_count else request.status in (NO_RESPONSE, 504))
        and timeline.get_lower_bound(request) < applied_version
        and has_same_content(request, ack, model)
        for request in requests
    )
    outcomes = [(request.send_time, request.status) for request in requests]
    report.check_rule(Rule.REFUSAL, has_cause, ack, send_times_and_statuses=outcomes)
    first_send_time = min(request.send_time for request in requests)
    for request in requests:
        if is_content_unknown(request):
            may_expire = request.receive_time - first_send_time >= IDEMPOTENCY_SECONDS
            report.check_rule(
                Rule.IDEMPOTENCY, may_expire, request, first_send_time=first_send_time
            )
        if request.status != 200:
            continue
        has_applied_version = get_applied_version(request) is not None
        report.check_rule(Rule.IDEMPOTENCY, has_applied_version, request)
        if has_applied_version:
            is_same = get_applied_version(request) == applied_version
            is_same = is_same and has_same_content(request, ack, model)
            report.check_rule(Rule.EXACTLY_ONCE, is_same, request, applied_version=applied_version)


def check_conflict(request, acks, model, report):
    """`acks` maps the first sequences of the request's producer to acknowledgements."""
    if ack := acks.get(request.options["sequence"]):
        if is_content_unknown(request):
            last_ack = max(
                acks.values(), key=lambda item: (get_applied_version(item), item.batch_id)
            )
            is_justified = ack is not last_ack
        else:
            is_justified = not has_same_content(request, ack, model)
    elif any(request.sequences & ack.sequences for ack in acks.values()):
        is_justified = True
    else:
        is_justified = (
            request.options.get("only_if_first")
            and len(acks) > 0
            and not is_content_unknown(request)
        )
    report.check_rule(Rule.CONFLICT, is_justified, request)


def check_producer_ranges(operation, acks, report):
    expected = {
        sequence
        for ack in acks.values()
        if get_applied_version(ack) <= operation.version
        for sequence in ack.sequences
    }
    actual = {
        sequence
        for bounds in operation.response["ranges"]
        for sequence in range(bounds["first"], bounds["last"] + 1)
    }
    details = {"missing": expected - actual, "unexpected": actual - expected}
    report.check_rule(Rule.PRODUCER_RANGES, actual == expected, operation, **details)
    # The workload has no rollbacks.
    for key in "rolled_back_ranges", "possibly_rolled_back_ranges":
        report.check_rule(Rule.PRODUCER_RANGES, not operation.response.get(key), operation)


def check_batches(operations, timelines, model, report):
    """Returns the steps: for each version, one acknowledgement of each batch that it applied."""
    training = [operation for operation in operations if operation.route == "train"]
    steps, acks_by_producer = defaultdict(list), defaultdict(dict)
    applied_sequences = defaultdict(set)  # By producer.
    batches = group_operations(training, lambda operation: operation.batch_id)
    for (producer_id, sequence), requests in batches.items():
        if ack := next(filter(get_applied_version, requests), None):
            check_applied_batch(requests, ack, timelines[ack.client_index], model, report)
            repeated = applied_sequences[producer_id] & ack.sequences
            report.check_rule(Rule.EXACTLY_ONCE, not repeated, ack, repeated_sequences=repeated)
            applied_sequences[producer_id] |= ack.sequences
            acks_by_producer[producer_id][sequence] = ack
            steps[get_applied_version(ack)].append(ack)
    for operation in operations:
        acks = acks_by_producer[operation.options.get("producer_id")]
        if operation.route == "train" and operation.status == 409:
            check_conflict(operation, acks, model, report)
        elif operation.route == "producers" and operation.status == 200:
            check_producer_ranges(operation, acks, report)
        elif operation.options.get("only_if_first") and operation.status == 200:
            sequences = list(acks)
            report.check_rule(Rule.ONLY_IF_FIRST, len(sequences) == 1, operation, applied=sequences)
    return steps
