"""Drives a local cluster of any release through its own command and HTTP API, for the writers of the compatibility archives."""

import json
import re
import subprocess
import time
import urllib.error
import urllib.request
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]

PAY_RUN_ID = "acme-2027-01"
EMPLOYER = "globex"
HELD_RUN_ID = "held-2027-01"
PAYROLL_HEADER = "account_id,amount,currency,routing_number,account_number,holder_name\n"
TIMEOUT_SECONDS = 90


class Reply(NamedTuple):
    body: Json
    session_token: str


class Cluster:
    """A local cluster of the release, with a record of every request sent to it."""

    def __init__(self, release_directory: Path, directory: Path) -> None:
        self.launcher = release_directory / "bin" / "payoutdb"
        self.directory = directory
        self.requests: list[Json] = []
        self.acknowledged_keys: list[str] = []

    def run_command(self, command: str, *arguments: object) -> None:
        subprocess.run([self.launcher, *command.split(), "--dir", self.directory, *map(str, arguments)], check=True)

    def inject_fault(self, *arguments: object) -> None:
        self.run_command("cluster fault", *arguments)

    def read_config(self) -> Json:
        return json.loads((self.directory / "cluster.json").read_text())

    def call_api(self, path: str, body: Json | None = None, role: str = "operator") -> Reply:
        config = self.read_config()
        return send_request("POST" if body else "GET", config["api_urls"]["west"] + path, config[role + "_token"], body)

    def configure_provider(self, **settings: float) -> None:
        config = self.read_config()
        send_request("PUT", config["provider_url"] + "/v1/settings", config["provider_token"], settings)

    def list_items(self, path: str) -> list[Json]:
        return self.call_api(path + "?limit=10000").body["data"]

    def submit_payouts(self, requests: list[Json]) -> Reply:
        self.requests.extend(requests)
        reply = self.call_api("/v1/payout-batches", {"payouts": requests}, "client")
        self.acknowledged_keys.extend(payout["idempotency_key"] for payout in get_payouts(reply))
        return reply

    def wait_for_state(self, payouts: list[Json], state: str) -> None:
        for payout in payouts:
            wait_until(lambda: self.call_api("/v1/payouts/" + payout["idempotency_key"]).body["state"] == state)

    def wait_for_ledger(self, shard: int) -> str:
        """Returns the ID of the shard's ledger once only its sign-off is missing."""
        return wait_until(
            lambda: [
                ledger["id"]
                for ledger in self.list_items("/v1/gap-ledgers")
                if ledger["shard"] == shard and not ledger["signed_off"] and not ledger["sign_off_blockers"]
            ]
        )[0]


def send_request(method: str, url: str, token: str, body: Json | None) -> Reply:
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return Reply(json.load(response), response.headers.get("Session-Token", ""))


def wait_until(get_result: Callable[[], Any]) -> Any:
    """Returns the first truthy result. A shard that is unavailable gives none."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if result := get_result():
                return result
        except urllib.error.HTTPError as error:
            if error.code != 503:
                raise
        time.sleep(0.1)
    raise TimeoutError(f"No result within TIMEOUT_SECONDS={TIMEOUT_SECONDS}")


def get_payouts(reply: Reply) -> list[Json]:
    return [result["payout"] for result in reply.body["results"] if "payout" in result]


def create_requests(prefix: str, count: int) -> list[Json]:
    return [
        {
            "idempotency_key": f"{prefix}-{index}",
            "account_id": f"worker-{prefix}-{index}",
            "amount_minor": 100_000 + index,
            "currency": "USD",
            "destination": {"routing_number": "011000015", "account_number": "000123456789", "holder_name": "Zoë Example"},
            "reference": "January salary",
            "metadata": {"group": prefix},
        }
        for index in range(count)
    ]


def pay_payroll_file(cluster: Cluster) -> None:
    rows = [f"{index:05},{2000 + index}.50,USD,021000021,004401928374,Amir Example\n" for index in range(400, 430)]
    path = cluster.directory / "pay-run.csv"
    path.write_text(PAYROLL_HEADER + "".join(rows))
    cluster.run_command("pay", path, "--pay-run", PAY_RUN_ID)
    cluster.wait_for_state([{"idempotency_key": f"{PAY_RUN_ID}:{row[:5]}"} for row in rows], "paid")


def replace_uncertain_payout(cluster: Cluster) -> None:
    cluster.configure_provider(lost_request_probability=1)
    requests = create_requests("uncertain", 9)
    cluster.wait_for_state(get_payouts(cluster.submit_payouts(requests)), "uncertain")
    cluster.configure_provider(lost_request_probability=0)
    version = cluster.call_api("/v1/payouts/uncertain-0").body["version"]
    cluster.call_api(
        "/v1/payouts/uncertain-0/resolve",
        {"state": "cancelled", "expected_version": version, "bank_confirmation": "Case 17", "reason": "Never arrived"},
    )
    replacement = requests[0] | {"idempotency_key": "replacement-0", "replaces": "uncertain-0"}
    cluster.wait_for_state(get_payouts(cluster.submit_payouts([replacement])), "paid")


def hold_pay_run(cluster: Cluster) -> None:
    """Leaves a run that awaits an approval. It has no date, so the archive's age changes nothing. Needs release 0.7.0."""
    cluster.run_command("employer add", EMPLOYER, "--time-zone", "America/New_York", "--approval-threshold", "USD=100")
    rows = [f"held-{index},{3000 + index}.25,USD,021000021,55019283{index:02},Noor Example\n" for index in range(12)]
    path = cluster.directory / "held-run.csv"
    path.write_text(PAYROLL_HEADER + "".join(rows))
    cluster.run_command("pay", path, "--employer", EMPLOYER, "--pay-run", HELD_RUN_ID, "--period", "2027-01-01..2027-01-31")


def submit_unsettled_payouts(cluster: Cluster, paying_shards: list[int]) -> None:
    """Leaves payouts that the bank has accepted, and settles once settlement_delay_ms is 0. Needs release 0.7.0."""
    cluster.configure_provider(settlement_delay_ms=3_600_000)
    payouts = get_payouts(cluster.submit_payouts(create_requests("submitted", 12)))
    cluster.wait_for_state([payout for payout in payouts if payout["commit"]["shard"] in paying_shards], "submitted")


def write_archive(directory: Path, expectations: Json, paths: list[Path], archive_path: Path) -> None:
    spec = json.loads((directory / "config" / "cluster-spec.json").read_text())
    spec |= {"base_port": 0, "earlier_base_ports": [spec["base_port"]], "provider_token": "test", "settings": {}}
    with zipfile.ZipFile(archive_path, "x", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        archive.writestr("expectations.json", json.dumps(expectations))
        archive.writestr("config/cluster-spec.json", json.dumps(spec))
        for path in [*sorted(directory.glob("*.csv")), *paths]:
            # RocksDB's LOG files are diagnostics, which name the machine's paths.
            if path.is_file() and not re.fullmatch(r"LOCK|LOG(\.old.*)?", path.name):
                archive.write(path, path.relative_to(directory))
