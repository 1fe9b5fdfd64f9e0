#!/bin/bash
# Defect: if S3 rejects one clone host's requests with RequestTimeTooSkewed, the whole job fails, and the
#   message blames the credentials. The proxy gives that reply to host2.
# Expected: the other hosts finish the job, or at least the advice names the clock.
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/storage.sh"
run_case 120 <<'PYTHON'
server = start_minio()
proxy = start_proxy()
bucket = server.create_bucket()
text = generate_fasta(24000)
server.write_object(f"{bucket}/in.fa", text)
error_reply = create_s3_error(403, "RequestTimeTooSkewed", "The difference between the request time and the server's time is too large.")
proxy.handle_request = lambda request: error_reply if request.host == "host2" and not IS_CONTROL else proxy.forward_request(request)
status, _, error = wait_for_exit(start_map(
    proxy.endpoint_url, "--clones=3", f"--input={bucket}/in.fa", f"--output={bucket}/out.fa", *COPY_COMMAND))
require("host2" in proxy.list_hosts("read") and (status == 0 or "RequestTimeTooSkewed" in error), error)
finish_case(server.read_object(f"{bucket}/out.fa") == text if status == 0 else "credentials are wrong" not in error)
PYTHON
