"""Checks version order and freshness, from each client's own clock."""

import bisect
import itertools
import math
from collections import defaultdict

from check_report import Rule

MAX_AGE_MS = 2000
# Allows for version_age_ms being an integer, and for two clocks that NTP slews by 500 ppm each.
AGE_ROUNDING_MS = 1
CLOCK_RATE_TOLERANCE = 1e-3


def group_operations(operations, get_key):
    groups = defaultdict(list)
    for operation in operations:
        groups[get_key(operation)].append(operation)
    return groups


class VersionTimeline:
    """What the responses of one client prove about the time of each commit."""

    def __init__(self, operations):
        versioned = [operation for operation in operations if operation.version is not None]
        self._receive_times, self._highest_versions = [-math.inf], [-1]
        for operation in sorted(versioned, key=lambda operation: operation.receive_time):
            if operation.version > self._highest_versions[-1]:
                self._receive_times.append(operation.receive_time)
                self._highest_versions.append(operation.version)
        versioned.sort(key=lambda operation: operation.send_time)
        self._send_times = [operation.send_time for operation in versioned]
        self._versions_by_send_time = [operation.version for operation in versioned]

    def get_lower_bound(self, operation):
        """Returns the highest version that was received before `operation` was sent."""
        index = bisect.bisect_left(self._receive_times, operation.send_time)
        return self._highest_versions[index - 1]

    def get_upper_bound(self, operation):
        """Returns the version of the first request sent after the response, or None."""
        index = bisect.bisect_right(self._send_times, operation.receive_time)
        return self._versions_by_send_time[index] if index < len(self._send_times) else None

    def get_minimum_age_ms(self, operation):
        """A version was committed before any response with that version or a later one."""
        index = bisect.bisect_left(self._highest_versions, operation.version)
        seconds = operation.send_time - self._receive_times[index]
        return seconds * 1000 * (1 - CLOCK_RATE_TOLERANCE)


def create_timelines(operations):
    groups = group_operations(operations, lambda operation: operation.client_index)
    return {client_index: VersionTimeline(group) for client_index, group in groups.items()}


def check_age(operation, timeline, report):
    minimum_age_ms = timeline.get_minimum_age_ms(operation)
    age_ms = operation.response.get("version_age_ms")
    if operation.route == "score":
        is_fresh = age_ms is not None and max(age_ms, minimum_age_ms) < MAX_AGE_MS
        report.check_rule(Rule.FRESHNESS, is_fresh, operation, minimum_age_ms=minimum_age_ms)
    if age_ms is not None:
        is_bound = age_ms + AGE_ROUNDING_MS >= minimum_age_ms
        report.check_rule(Rule.AGE_BOUND, is_bound, operation, minimum_age_ms=minimum_age_ms)


def check_minimum_version(rule, operation, minimum, report):
    report.check_rule(rule, operation.version >= minimum, operation, minimum=minimum)


def check_versions(operations, timelines, report):
    versioned = [operation for operation in operations if operation.version is not None]
    for operation in versioned:
        timeline = timelines[operation.client_index]
        lower_bound = timeline.get_lower_bound(operation)
        applied_version = operation.response.get("applied_version") or 0
        check_minimum_version(
            Rule.VERSION_ORDER, operation, max(lower_bound, applied_version), report
        )
        if min_version := operation.options.get("min_version"):
            check_minimum_version(Rule.MIN_VERSION, operation, min_version, report)
        check_age(operation, timeline, report)
    connections = group_operations(
        (operation for operation in versioned if operation.route in ("score", "train")),
        lambda operation: (operation.client_index, operation.connection_id),
    )
    for group in connections.values():
        group.sort(key=lambda operation: operation.request_index)
        for previous, operation in itertools.pairwise(group):
            check_minimum_version(Rule.CONNECTION_ORDER, operation, previous.version, report)
