"""Status, metrics, alert rules and the status page, with the tools that operators use."""

import json
import os
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, build_command, wait_until
from harness.prometheus import PROMETHEUS_DIRECTORY, find_program, run_promtool
from harness.workload import PROBE_ROWS, make_batch


@pytest.fixture
def start_process():
    processes = []

    def start_new_process(command, **options):
        processes.append(subprocess.Popen(command, text=True, **options))
        return processes[-1]

    yield start_new_process
    for process in processes:
        process.kill()
        process.communicate()


@pytest.fixture
def browser():
    webdriver = pytest.importorskip("selenium.webdriver", reason="python3-selenium is missing")
    options = webdriver.ChromeOptions()
    options.binary_location = find_program("chromium")
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in ("headless", "disable-background-networking", "disable-component-update"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    service = webdriver.chrome.service.Service(find_program("chromedriver"))
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


def test_alerts_fire_for_their_conditions():
    run_promtool("test", "rules", SOURCE_DIRECTORY / "tests/system/alerts_test.yml")


def test_prometheus_scrapes_a_secured_cluster(start_cluster, start_process, tmp_path):
    program = find_program("prometheus")
    cluster = start_cluster(secure=True)
    gateway = cluster.get_gateway()
    gateway.wait_until_healthy()
    gateway.train_batch(make_batch(0))
    gateway.score_rows(PROBE_ROWS)
    run_promtool("check", "metrics", input=gateway.send_request("/metrics").text)

    directory = shutil.copytree(PROMETHEUS_DIRECTORY, tmp_path / "prometheus")
    for name in ("ca.crt", "monitor.token"):
        shutil.copy(cluster.client_directory / name, directory)
    config_file, log_file = directory / "prometheus.yml", directory / "log"
    config = config_file.read_text().replace("10s", "1s")
    address = urllib.parse.urlsplit(gateway.url).netloc
    config_file.write_text(config.replace("gateway.example.com:8470", address))
    with log_file.open("w") as log:
        flags = ["--web.listen-address=127.0.0.1:0", f"--storage.tsdb.path={directory}/data"]
        start_process([program, f"--config.file={config_file}", *flags], stderr=log)
    pattern = re.compile(r'"Listening on" address=(\S+).*ready to receive', re.DOTALL)
    match = wait_until(lambda: pattern.search(log_file.read_text()), "Prometheus is ready")

    def query_series(expression):
        url = f"http://{match[1]}/api/v1/query?query={urllib.parse.quote(expression)}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
            return json.load(response)["data"]["result"]

    # Some series exist only during training.
    sequences = iter(range(1, 1_000_000))
    rule_names = set(re.findall(r"neurocut_\w+", (directory / "alerts.yml").read_text()))
    for name in [*rule_names, "neurocut_active_neurons"]:
        wait_until(
            lambda name=name: (
                query_series(name) or not gateway.train_batch(make_batch(next(sequences)))
            ),
            f"{name} has a series",
        )
    wait_until(
        lambda: len(query_series("neurocut_server_sent_bytes_total > 0")) == 6,
        "every server reports sent bytes",
    )
    with cluster.pause_node("server-1"):
        wait_until(
            lambda: query_series('ALERTS{alertname="NeurocutNodeUnhealthy", node="server-1"}'),
            "an alert names the paused server",
        )


def test_watch_follows_a_paused_server_and_outlasts_the_cluster(
    start_cluster, start_process, tmp_path
):
    cluster = start_cluster()
    cluster.get_gateway().wait_until_healthy()
    output_file = tmp_path / "watch.txt"
    with output_file.open("w") as output:
        start_process(
            build_command("status", url=cluster.list_urls()[0], watch=True), stdout=output
        )

    def wait_for_line(pattern):
        wait_until(lambda: re.search(pattern, output_file.read_text(), re.MULTILINE), pattern)

    with cluster.pause_node("server-1"):
        wait_for_line(r"^Down .*server-1")
    wait_for_line(r"server-1 \(left the view")
    cluster.stop()
    wait_for_line(r"^No status")


def test_status_page_works_on_a_secured_cluster(browser, start_cluster):
    cluster = start_cluster(secure=True)
    gateway = cluster.get_gateway()
    browser.get(gateway.url)

    def wait_for_text(selector, text):
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        wait_until(lambda: text in browser.execute_script(script, selector), f"{text} appears")

    wait_for_text("#headline", "needs a token")
    browser.find_element("id", "token").send_keys("wrong\n")
    wait_for_text("#headline", "not valid")
    browser.find_element("id", "token").send_keys(cluster.get_gateway(right="score").token + "\n")
    wait_for_text("#headline", "lacks the monitor right")
    browser.find_element("id", "token").send_keys(cluster.get_gateway(right="monitor").token + "\n")
    wait_for_text("#servers", "server-5")
    wait_until(
        lambda: (
            gateway.score_rows(PROBE_ROWS)
            and re.search(r"p99 \d", browser.find_element("id", "charts").text)
        ),
        "the page shows a latency",
    )
    markup = "<img src=x onerror=alert(1)>"
    gateway.train_batch(make_batch(0, producer_id=markup))
    wait_for_text("#producers", markup)
    gateway.score_rows([{"customer": "c1", "amount": 1}])
    wait_for_text("#fields", "terminal")
    wait_for_text("#scores", "%")
    with cluster.pause_node("server-1"):
        wait_for_text("#problems .down", "server-1")

    status = gateway.get_status()
    assert browser.current_url == gateway.url + "/"
    assert browser.get_cookies() == []
    assert browser.execute_script("return localStorage.length + sessionStorage.length") == 0
    # Script errors and violations of the content security policy appear here.
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []
    cluster.stop()
    wait_for_text("#headline", "No status")

    # The charts keep the samples of the last 5 minutes.
    script = """
        const ages = [301_000, 299_000];
        samples.splice(0, Infinity, ...ages.map((age) => ({time: performance.now() - age})));
        addSample(arguments[0]);
        return samples.length;
    """
    assert browser.execute_script(script, status) == 2
