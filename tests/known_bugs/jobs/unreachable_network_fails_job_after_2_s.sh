#!/bin/bash
# Defect: if a router answers with ICMP "network unreachable" for 15 s during a job, each request to a
#   server that the job has been using gets 2 s instead of 2 minutes, and the job fails.
# Expected: the outage only delays the job. CONTROL=1 answers with "host unreachable".
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/storage.sh"
run_case 150 <<'PYTHON'
server = start_minio()
proxy = start_proxy()
bucket = server.create_bucket()
text = generate_fasta(24000)
server.write_object(f"{bucket}/in.fa", text)
is_held, is_released = hold_requests(proxy, "write", 1)
process = start_map(proxy.endpoint_url, "--clones=2", f"--input={bucket}/in.fa", f"--output={bucket}/out.fa", *COPY_COMMAND)
require(is_held.wait(60), "the job has not written its output")
port = proxy.endpoint_url.rsplit(":", 1)[1]
pool.add_input_rules("store2", f"tcp dport {port} tcp flags syn reject with icmp type {'host' if IS_CONTROL else 'net'}-unreachable")
is_released.set()
time.sleep(15)
pool.delete_input_rules("store2")
status, _, error = wait_for_exit(process)
require(status == 0 or "connect" in error, error)
finish_case(status == 0 and server.read_object(f"{bucket}/out.fa") == text)
PYTHON
