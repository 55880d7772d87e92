"""Admin actions over HTTP."""

from harness.gateway import RETRYABLE_STATUS_CODES
from harness.processes import wait_until

ACTIONS_PATH = "/v1/admin/actions"


def send_admin_action(gateway, action):
    """Returns the final response. Each resend has the newest seen_version."""
    responses = []

    def is_decided():
        body = action | {"seen_version": gateway.get_status()["version"]}
        responses.append(gateway.send_request(ACTIONS_PATH, body))
        return responses[-1].status_code not in RETRYABLE_STATUS_CODES

    wait_until(is_decided, f"{ACTIONS_PATH} gets a final response")
    return responses[-1]
