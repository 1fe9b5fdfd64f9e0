#!/bin/bash
# Defect: S3 answers 503 to a job's index after its BAM is complete, and a second job replaces that
#   BAM meanwhile. The first job then publishes its index and its report over those of the second.
# Expected: the BAM, its index and the report come from one job. The control has no status 503.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/storage.sh"
run_case 170 <<'PYTHON'
server = start_minio()
proxy = start_proxy()
bucket = server.create_bucket()
server.write_object(f"{bucket}/first.fa", generate_fasta(1000))
server.write_object(f"{bucket}/second.fa", generate_fasta(2000))
program = r"""open(F, shift); print "\@SQ\tSN:c\tLN:9000000\n"; while ($n = <F>) { <F>; $n =~ /_(\d+)/;
print "r$1\t0\tc\t", 1 + $1 * 7919 % 8000000, "\t9\t4M\t*\t0\t0\tACGT\t*\n" }"""
options = ["--clones=1", f"--output={bucket}/out.bam", f"--report={bucket}/out.json", "--sort",
           "--", "perl", "-e", program, "{}"]
is_reached, is_released = threading.Event(), threading.Event()

def refuse_index(request):
    if request.get_phase() in ("commit", "put") and request.path.partition("?")[0].endswith(".bai"):
        is_reached.set()
        if not IS_CONTROL and not is_released.is_set():
            return create_s3_error(503, "SlowDown")
    return proxy.forward_request(request)

proxy.handle_request = refuse_index
job_id = submit_job(proxy.endpoint_url, f"--input={bucket}/first.fa", *options)
require(is_reached.wait(60), "the first job has not sent its index")
if IS_CONTROL:
    wait_for_job(job_id)
second_id = submit_job(server.endpoint_url, f"--input={bucket}/second.fa", *options)
require(wait_for_job(second_id)["state"] == "succeeded", "the second job has failed")
keys = ("out.bam", "out.bam.bai", "out.json")
expected = {key: server.read_object(f"{bucket}/{key}") for key in keys}
is_released.set()
wait_for_job(job_id)
changed_keys = [key for key in keys if server.read_object(f"{bucket}/{key}") != expected[key]]
log("objects that are no longer those of the second job:", changed_keys)
finish_case(not changed_keys)
PYTHON
