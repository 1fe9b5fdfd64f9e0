"""A secret in any part of any URL appears in no record, log, listing, report or error message."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_pool import wait_until
from storage.fault_proxy import Response, run_fault_proxy
from storage.s3_server import format_s3_variables
from storage.storage_network import StorageNetwork

SECRET = "MarkedSecret"
READS = b">read\nACGT\n"
HOST_COUNT = 3
PROGRAM = ["sed", "-n", "p", "{}"]
# HOST is the mock server's address. No form makes libcurl look up a name.
USER_FORMS = [
    "SECRET@",
    "user:SECRET@",
    *(f"user:SECRET{character}SECRET@" for character in "/?#@,: "),
]
VALID_URLS = [
    "http://SECRET:SECRET@HOST/reads.fa",
    "http://HOST/reads.fa?SECRET",
    "http://HOST/reads.fa?a=SECRET,SECRET&b=SECRET@SECRET#SECRET",
    "HTTP://HOST/reads.fa#SECRET",
]
URLS = [
    *VALID_URLS,
    *(f"http://{user}HOST/missing.fa" for user in USER_FORMS),
    "http://user:SECRET/SECRET@HOST/missing.fa?a=SECRET@SECRET",
    "http://HOST/missing.fa?token=SECRET",
    "http://HOST/missing.fa,htps://user:SECRET@HOST/missing.fa",
    "https://user:SECRET@HOST/reads.fa?token=SECRET",
    "s3://SECRET:SECRET/SECRET@bucket/reads.fa",
    " http://user:SECRET@HOST/reads.fa?token=SECRET",
    "ftp://user:SECRET,SECRET@HOST/reads.fa?a=SECRET,SECRET",
    "http:/user:SECRET@HOST/reads.fa",
    "http:/HOST/reads.fa?a=SECRET@SECRET",
    "user:SECRET@HOST/reads.fa",
    "HOST/reads.fa?a=SECRET,SECRET&b=http://SECRET",
]
PROXY_URLS = [
    *(f"http://{user}HOST" for user in USER_FORMS),
    *(f"{scheme}user:SECRET@HOST" for scheme in ("", "https://", "htp://", "http:/")),
    "http://HOST/SECRET?SECRET#SECRET",
]


class SecretSite:
    def __init__(self, pool, address, directory):
        self.pool = pool
        self.address = address
        self.directory = directory
        (directory / "reads.fa").write_bytes(READS)

    def expand_url(self, form):
        return form.replace("HOST", self.address).replace("SECRET", SECRET)

    def run_map(self, options, variables=None, program=PROGRAM):
        """Returns the exit status, and the output of the job and of `flockfork wait`."""
        environment = self.pool.environment | format_s3_variables(f"http://{self.address}")
        defaults = {"--input": "reads.fa", "--output": "-", "--fork-timeout-ms": "60000"}
        defaults |= {"--clones": "1", "--report": f"report-{os.urandom(8).hex()}.json"}
        if "--detach" in options:
            defaults["--output"] = f"output-{os.urandom(8).hex()}.fa"
        arguments = [
            f"{name}={value}" if value else name for name, value in (defaults | options).items()
        ]
        settings = {"env": environment | (variables or {}), "cwd": self.directory, "check": False}
        result = self.pool.run_command("map", *arguments, "--", *program, **settings)
        text = result.stdout + result.stderr
        if "--detach" in options and result.returncode == 0:
            result = self.pool.run_command("wait", result.stdout.strip(), check=False)
        return result.returncode, text + result.stdout + result.stderr

    def run_cases(self, forms, run_case):
        """Calls `run_case` with each form's URL. Returns the forms whose job has succeeded."""
        with ThreadPoolExecutor(8) as executor:
            results = dict(zip(forms, executor.map(run_case, map(self.expand_url, forms))))
        assert {form: text for form, (_, text) in results.items() if SECRET in text} == {}
        self.assert_no_stored_secret()
        return [form for form, (status, _) in results.items() if status == 0]

    def assert_no_stored_secret(self):
        pool = self.pool
        wait_until(lambda: all(row["state"] != "running" for row in pool.read_json("jobs")))
        commands = [["jobs"], *([name, "--json"] for name in ("jobs", "forks", "parents"))]
        for row in pool.read_json("forks"):
            commands += [["inspect", row["fork_id"], "--json"], ["logs", row["fork_id"]]]
        texts = [pool.run_command(*command, check=False).stdout for command in commands]
        texts.append(pool.run_etcdctl("store0", "get", "", "--prefix", errors="replace"))
        texts += [pool.read_daemon_log(f"host{index}") for index in range(HOST_COUNT)]
        texts += [path.read_text() for path in self.directory.glob("report-*")]
        texts += map(str, self.directory.rglob("*"))
        assert [line for text in texts for line in text.split("\n") if SECRET in line] == []


def answer_request(request):
    """An error repeats the request, as S3's does."""
    if request.path.partition("?")[0].endswith("/reads.fa") and request.method == "GET":
        first, last = request.headers.get("range", "bytes=0-")[6:].split("-")
        body = READS[int(first):int(last or len(READS)) + 1]
        byte_range = f"bytes {first}-{int(first) + len(body) - 1}/{len(READS)}"
        return Response(206, body, {"content-range": byte_range, "etag": '"version"'})
    return Response(403, f"{request.path} {request.headers}".encode())


@pytest.fixture
def secret_site(create_pool, tmp_path):
    pool = create_pool(HOST_COUNT)
    with run_fault_proxy(StorageNetwork(pool)) as server:
        server.handle_request = answer_request
        yield SecretSite(pool, server.endpoint_url.removeprefix("http://"), tmp_path)


@pytest.mark.parametrize("options", [{}, {"--detach": ""}], ids=["attached", "detached"])
def test_secrets_of_inputs_appear_nowhere(secret_site, options):
    def run_case(url):
        return secret_site.run_map(options | {"--input": url})

    assert secret_site.run_cases(URLS, run_case) == VALID_URLS


def test_secrets_of_other_options_appear_nowhere(secret_site):
    names = ["--output", "--report", "--file-prefix", "--collect-directory", "--profile"]
    for name in [*names, "--clones", "--unknown"]:
        assert secret_site.run_cases(URLS, lambda url: secret_site.run_map({name: url})) == []


def test_secrets_of_job_keys_appear_nowhere(secret_site):
    def run_case(url):
        # Keys that differ only in their passwords are equal.
        key = url.replace(".fa", f"{os.urandom(8).hex()}.fa")
        return secret_site.run_map({"--detach": "", "--job-key": key})

    forms = [*URLS, "reads.fa?token=SECRET", "http://HOST/a http://user:SECRET@HOST/b"]
    assert secret_site.run_cases(forms, run_case) == forms


def test_names_that_only_resemble_urls_are_listed_as_given(secret_site):
    (secret_site.directory / "in?a=b.fa").write_bytes(READS)
    options = {"--input": "in?a=b.fa", "--output": "out?a=b.fa", "--job-key": "S1:L001@run42/align"}
    assert secret_site.run_map(options | {"--detach": ""})[0] == 0
    (row,) = secret_site.pool.read_json("jobs")
    assert [*row["inputs"], row["output"], row["job_key"]] == list(options.values())


def test_secrets_of_variables_appear_nowhere(secret_site):
    schemes = {"http_proxy": "http", "all_proxy": "http", "ALL_PROXY": "https"}
    schemes |= {"https_proxy": "https", "HTTPS_PROXY": "https"}
    for name, scheme in schemes.items():
        options = {"--input": f"{scheme}://{secret_site.address}/reads.fa"}
        successes = secret_site.run_cases(
            PROXY_URLS, lambda url: secret_site.run_map(options, {"no_proxy": "", name: url})
        )
        assert ("http://user:SECRET@HOST" in successes) == (scheme == "http")
    for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"):
        options = {"--input": "s3://bucket/missing.fa"}
        secret_site.run_cases(URLS, lambda url: secret_site.run_map(options, {name: url}))


def test_secrets_in_arguments_of_the_program_appear_nowhere(secret_site):
    url = secret_site.expand_url("http://user:SECRET@HOST/a?token=SECRET")
    program = ["awk", "-v", f"mirror=http://a/b source={url}", "{ print }", "{}"]
    pool = secret_site.pool
    for options in ({}, {"--detach": ""}):
        status, text = secret_site.run_map(options, program=program)
        assert status == 0 and SECRET not in text, text
    pool.run_command("serve", "--detach", "detached", "--", *program)
    with pool.start_command("serve", "attached", "--", *program) as parent:
        try:
            assert parent.stdout.readline() == "ready\n"
            for name in ("attached", "detached"):
                assert secret_site.run_map({"--parent": name}, program=[])[0] == 0
            secret_site.assert_no_stored_secret()
        finally:
            parent.terminate()


def test_refusal_of_a_command_does_not_quote_a_secret(secret_site):
    url = secret_site.expand_url("http://user:SECRET@HOST/a?token=SECRET")
    program = ["seqtk", "seq", "{}", url]
    status, text = secret_site.run_map({}, {"FLOCKFORK_ASSUME_INDEPENDENT": "0"}, program)
    assert status == 1 and "no profile vouches" in text and SECRET not in text, text


def test_command_line_of_map_has_no_secret(secret_site):
    """The command waits for its first lane, which is its standard input."""
    *urls, fragment_url = map(secret_site.expand_url, VALID_URLS)
    options = ["--clones=1", "--output=-", f"--input=-,{fragment_url}"]
    options += [f"--input={urls[2]},{urls[0]}", "--", "paste", "{1}", "{2}"]
    environment = secret_site.pool.environment | {"no_proxy": "*"}
    process = secret_site.pool.start_command("map", *options, env=environment)
    wait_until(lambda: secret_site.pool.read_json("jobs"))
    command_line = Path(f"/proc/{process.pid}/cmdline").read_text()
    assert "--clones=1" in command_line and SECRET not in command_line
