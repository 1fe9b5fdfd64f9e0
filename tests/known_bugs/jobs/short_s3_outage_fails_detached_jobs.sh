#!/bin/bash
# Defect: a detached job fails for good if MinIO refuses connections for 20 s while its controller
#   starts. Each attempt treats the server as one that has never accepted a connection.
# Expected: the outage only delays the job, since the server has accepted the job's requests.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/storage.sh"
run_case 170 <<'PYTHON'
server = start_minio()
bucket = server.create_bucket()
text = generate_fasta(2000)
server.write_object(f"{bucket}/in.fa", text)
blocker, demand = occupy_clone_hosts()
time.sleep(2)
job_ids = [
    submit_job(server.endpoint_url, *demand, f"--input={bucket}/in.fa",
               f"--output={bucket}/out{index}.fa", *COPY_COMMAND)
    for index in range(3)
]
log("states:", [pool.read_json("inspect", job_id)["state"] for job_id in job_ids])
if not IS_CONTROL:
    server.process.kill()
    server.process.wait()
    log("MinIO is stopped")
wait_for_exit(blocker)
if not IS_CONTROL:
    time.sleep(20)
    server = start_minio()
    log("MinIO is back")
records = [wait_for_job(job_id) for job_id in job_ids]
failures = [record["failure_reason"] for record in records if record["state"] != "succeeded"]
require(all("connect" in reason for reason in failures), failures)
finish_case(not failures and all(server.read_object(f"{bucket}/out{index}.fa") == text for index in range(3)))
PYTHON
