"""Properties of the harness whose violation would make other tests fail now and then."""

import random

from harness.cluster import Deployment


def test_concurrent_deployments_that_draw_one_subnet_get_different_hosts(monkeypatch, tmp_path):
    monkeypatch.setattr(random, "SystemRandom", lambda: random.Random(1))
    deployments = [Deployment(tmp_path), Deployment(tmp_path)]
    assert deployments[0].get_host(0) != deployments[1].get_host(0)
