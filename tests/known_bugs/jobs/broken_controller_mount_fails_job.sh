#!/bin/bash
# Defect: if the file system's client dies on the host of a detached job's controller, the job fails for good
#   after one attempt, although the other hosts have the mount.
# Expected: four attempts, on different hosts. CONTROL=1 kills the client of another clone host.
HOST_DIRECTORY=$(mktemp -d) && export HOST_DIRECTORY
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory "$HOST_DIRECTORY"
trap 'flockfork local down >/dev/null; rm -rf "$work_directory" "$HOST_DIRECTORY"' EXIT
. "$helper_directory/storage.sh"
run_case 170 <<'PYTHON'
server = start_minio()
proxy = start_proxy()
bucket = server.create_bucket()
# Such outputs compress well, so they travel with the results, and the controller writes their parts.
text = b"".join(b">r%d\n%s\n" % (index, b"ACGT" * 250) for index in range(40000))
server.write_object(f"{bucket}/in.fa", text)
clone_hosts = ["host1", "host2", "host3"]
volume = start_volume(["host0", *clone_hosts])
is_held, is_released = threading.Event(), threading.Event()

def hold_later_reads(request):  # Keeps the job running until the fault.
    if request.get_phase() == "read" and int(request.headers["range"][6:].split("-")[0]) > 12e6:
        is_held.set()
        is_released.wait()
    return proxy.forward_request(request)

proxy.handle_request = hold_later_reads
job_id = submit_job(proxy.endpoint_url, "--clones=3", "--clone-hosts=" + ",".join(clone_hosts), f"--input={bucket}/in.fa",
                    f"--output={volume.mount_point}/out.fa", *COPY_COMMAND, volume=volume)
require(is_held.wait(60), "the job has not read its input")
controller_host = pool.read_json("inspect", job_id)["controller_host"]
client = volume.processes[next(host for host in clone_hosts if (host == controller_host) != IS_CONTROL)]
client.send_signal(signal.SIGKILL)
is_released.set()
record = wait_for_job(job_id, 75)
log(f"controller: first on {controller_host}, now on '{record['controller_host']}'")
client.kill()
require(record["state"] != "failed" or "cannot write output" in record["failure_reason"], record)
finish_case(record["state"] == "succeeded" and (volume.brick_directory / "out.fa").read_bytes() == text)
PYTHON
