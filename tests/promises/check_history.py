"""Checks the histories of record_history.py against the promises. Needs no running cluster.

Exits with 1 if a rule is violated, or if the histories never exercise one.
"""

import argparse
import itertools
import sys
from collections import Counter
from pathlib import Path

from check_batches import check_batches, is_first_acknowledgement
from check_replay import check_replay
from check_report import Report, Rule
from check_versions import VersionTimeline, check_versions, create_timelines, group_operations
from exact_model import ExactModel
from history_file import NO_RESPONSE, read_histories
from request_rows import generate_content

READ_ERRORS = {(408, "request_timeout"), (429, "overloaded"), (503, "unavailable")}
ROW_ERRORS = READ_ERRORS | {(400, "invalid_argument"), (413, "limit_exceeded")}
ERRORS_BY_ROUTE = {
    "status": READ_ERRORS - {(503, "unavailable")},
    "producers": READ_ERRORS | {(503, "stale_version")},
    "score": ROW_ERRORS | {(503, "stale_version")},
    "train": ROW_ERRORS
    | {(409, "batch_conflict"), (409, "batch_content_unknown"), (504, "outcome_unknown")},
}
MIN_PRINTED_OUTAGE_SECONDS = 1.5


def check_status_code(operation, report):
    is_valid = operation.content_seed is None or generate_content(operation.content_seed).is_valid
    if operation.status == 200:
        is_documented = is_valid
    else:
        code = operation.response.get("error", {}).get("code")
        is_documented = (
            (operation.status, code) in ERRORS_BY_ROUTE[operation.route]
            and not (operation.status == 400 and is_valid)
            and (operation.status != 429 or "retry_after" in operation.response)
        )
    report.check_rule(Rule.ERROR_RESPONSE, is_documented, operation, is_valid=is_valid)


def check_final_state(operations, report):
    """`operations` are those of one client."""
    last_step = max(operation.response.get("applied_version") or 0 for operation in operations)
    last_batch_time = max(
        (operation.send_time for operation in operations if operation.route == "train"), default=0
    )
    groups = group_operations(
        (operation for operation in operations if operation.route in ("score", "status")),
        lambda operation: (operation.gateway_index, operation.route),
    )
    for group in groups.values():
        last = max(group, key=lambda operation: operation.send_time)
        is_final = last.send_time > last_batch_time and (last.version or -1) >= last_step
        report.check_rule(Rule.FINAL_STATE, is_final, last, last_step=last_step)


def group_by_client(operations):
    return group_operations(operations, lambda operation: operation.client_index)


def check_history(operations, network_directory):
    report, model = Report(), ExactModel(network_directory)
    timelines = create_timelines(operations)
    for operation in operations:
        if operation.status != NO_RESPONSE:
            check_status_code(operation, report)
    check_versions(operations, timelines, report)
    steps = check_batches(operations, timelines, model, report)
    check_replay(operations, steps, timelines, model, report)
    for group in group_by_client(operations).values():
        check_final_state(group, report)
    return report


def format_outages(requests, is_success):
    times = [request.receive_time for request in requests if is_success(request)]
    times = sorted([0, *times, max((request.send_time for request in requests), default=0)])
    outages = [
        f"{begin:.0f}+{end - begin:.1f}"
        for begin, end in itertools.pairwise(times)
        if end - begin >= MIN_PRINTED_OUTAGE_SECONDS
    ]
    return " ".join(outages) or "none"


def compute_highest_arrival_age_ms(scores, timeline):
    ages_ms = (
        timeline.get_minimum_age_ms(score) + (score.receive_time - score.send_time) * 1000
        for score in scores
    )
    return max(ages_ms, default=0)


def print_summary(operations):
    for client_index, group in group_by_client(operations).items():
        print(f"Client {client_index} (status {NO_RESPONSE} is no response)")
        routes = group_operations(group, lambda operation: operation.route)
        for route, requests in sorted(routes.items()):
            counts = Counter(request.status for request in requests)
            print(f"  {route} statuses: {dict(sorted(counts.items()))}")
        scores = [operation for operation in routes["score"] if operation.status == 200]
        age_ms = compute_highest_arrival_age_ms(scores, VersionTimeline(group))
        print(f"  oldest score on arrival, time in transit included: at least {age_ms:.0f} ms")
        outages = format_outages(routes["score"], lambda request: request.status == 200)
        print(f"  scoring outages (start+seconds): {outages}")
        outages = format_outages(routes["train"], is_first_acknowledgement)
        print(f"  training outages (start+seconds): {outages}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--network", type=Path, required=True, help="an export of the model before these histories"
    )
    parser.add_argument("histories", type=Path, nargs="+", help="one file for each client")
    arguments = parser.parse_args()
    operations = read_histories(arguments.histories)
    print_summary(operations)
    report = check_history(operations, arguments.network)
    print(report)
    sys.exit(1 if report.violations or report.get_unused_rules() else 0)


if __name__ == "__main__":
    main()
