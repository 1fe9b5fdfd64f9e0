#!/bin/bash
# Defect: if a renewal by credential_process does not return, the job stops although its keys are valid
#   for another hour, and SIGTERM and SIGINT no longer end `map`.
# Expected: the job finishes with its valid keys, or SIGTERM ends it with status 143.
# The first keys claim to last 4 s, so that the renewal is early. With CONTROL=1 it returns.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/storage.sh"
run_case 150 <<'PYTHON'
server = start_minio()
bucket = server.create_bucket()
text = generate_fasta(2000)
server.write_object(f"{bucket}/in.fa", text)
Path("keys.json").write_text(json.dumps(server.create_temporary_credentials() | {"Version": 1, "Expiration": "@"}))
Path("print_keys").write_text(f"""cd {os.getcwd()}
if ! mkdir first_run 2>/dev/null; then
  touch renewal
  [ "$CONTROL" = 1 ] || for _ in $(seq 140); do [ -e release -o ! -e keys.json ] || sleep 1; done
fi
sed "s/@/$(date -u -d '4 seconds' +%FT%TZ)/" keys.json
""")
Path("config").write_text(f"[default]\ncredential_process = sh {os.getcwd()}/print_keys\n")
variables = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_CONFIG_FILE": os.path.abspath("config")}
slow_copy = ["--", "perl", "-e", "open(F, shift); print while <F>; sleep 1", "{}"]
process = start_map(server.endpoint_url, "--clones=2", "--allow-split-dependence", f"--input={bucket}/in.fa",
                    f"--output={bucket}/out.fa", *slow_copy, variables=variables)
wait_until(Path("renewal").exists)
with contextlib.suppress(subprocess.TimeoutExpired):
    process.wait(25)
if process.poll() is None:
    log("the job has not finished 25 s after the start of the renewal; sending SIGTERM and SIGINT")
    process.terminate()
    process.send_signal(signal.SIGINT)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(30)
has_ended = process.poll() is not None
log("`map` has ended:", has_ended)
Path("release").touch()
status, _, error = wait_for_exit(process)
require(status in (0, 130, 143) or "credential_process" in error, error)
finish_case(has_ended)
PYTHON
