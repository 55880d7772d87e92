"""Valid input that is refused."""

from harness.processes import wait_until
from known_issue import check_promise, known_issue

pytestmark = known_issue


def test_added_category_of_any_name_accepts_a_trailing_zero(start_cluster):
    cluster = start_cluster()
    cluster.run_client("fields", "add", "tariff", categorical=True)

    def score_tariff(text):
        body = {"transactions": [{"customer": "c1", "tariff": text}]}
        return cluster.get_gateway().send_until_decided("/v1/score", body)

    wait_until(lambda: score_tariff("2.9").status_code == 200, "the gateway has the field")
    response = score_tariff("2.10")
    check_promise(response.status_code == 200, response.text)
