#!/bin/bash
# Defect: a task keeps the keys with which it was queued. If it waits for longer than they last, an
#   attached job with credential_process fails with ExpiredToken, although newer keys are available.
# Expected: the job runs credential_process again before its keys expire, and succeeds.
# The keys last 20 s here, and the tasks take about 40 s on one clone. With CONTROL=1 they last 1 h.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/storage.sh"
run_case 170 <<'PYTHON'
server = start_minio()
proxy = start_proxy()
bucket = server.create_bucket()
text = generate_fasta(2000)
server.write_object(f"{bucket}/in.fa", text)
# Each run prints other valid keys of MinIO, and records when they expire.
Path("keys.json").write_text(json.dumps([server.create_temporary_credentials() for _ in range(40)]))
Path("print_keys.py").write_text("""
import json, os, sys, time
os.chdir(os.path.dirname(sys.argv[0]))
keys = json.load(open("keys.json"))[len(os.listdir("expiry"))]
expiry_time = int(time.time()) + (3600 if os.environ.get("CONTROL") == "1" else 20)
open("expiry/" + keys["AccessKeyId"], "w").write(str(expiry_time))
print(json.dumps(keys | {"Version": 1, "Expiration": time.strftime("%FT%TZ", time.gmtime(expiry_time))}))
""")
os.mkdir("expiry")
Path("config").write_text(f"[default]\ncredential_process = /usr/bin/python3 {os.getcwd()}/print_keys.py\n")

def reject_expired_keys(request):
    key_id = request.headers["authorization"].split("Credential=")[1].split("/")[0]
    if time.time() > int(Path("expiry", key_id).read_text()):
        return create_s3_error(400, "ExpiredToken", "The provided token has expired.")
    return proxy.forward_request(request)

proxy.handle_request = reject_expired_keys
variables = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_CONFIG_FILE": os.path.abspath("config")}
slow_copy = ["--", "perl", "-e", "open(F, shift); print while <F>; sleep 6", "{}"]
process = start_map(proxy.endpoint_url, "--clones=1", "--cores=1", "--allow-split-dependence",
                    f"--input={bucket}/in.fa", f"--output={bucket}/out.fa", *slow_copy, variables=variables)
status, _, error = wait_for_exit(process)
log("runs of credential_process:", len(os.listdir("expiry")))
require(status == 0 or "ExpiredToken" in error, error)
finish_case(status == 0 and server.read_object(f"{bucket}/out.fa") == text)
PYTHON
