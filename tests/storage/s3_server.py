"""MinIO inside a local pool, with boto3 as an independent client."""

import contextlib
import functools
import json
import os
import shutil
import tempfile
import uuid
from collections.abc import Iterator, Sequence
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
from local_pool import wait_until
from storage.storage_network import StorageNetwork

MINIO_DIRECTORY = "/usr/local/lib/flockfork-minio/bin"
MINIO_PORT = 9000
ACCESS_KEY_ID = "TESTKEY4F7Q2"
SECRET_ACCESS_KEY = "test/secret+8d1c7b"


def find_minio() -> str:
    path = shutil.which("minio", path=MINIO_DIRECTORY)
    assert path, "minio is missing; install micromamba and run scripts/install-dependencies.sh"
    return path


def format_s3_variables(endpoint_url: str) -> dict[str, str]:
    """Returns variables that override every setting of the caller's own AWS account."""
    return {
        "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        "AWS_ENDPOINT_URL": endpoint_url,
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "no_proxy": "*",
        **dict.fromkeys(("AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"), os.devnull),
        **dict.fromkeys(("AWS_SESSION_TOKEN", "AWS_PROFILE", "AWS_ENDPOINT_URL_S3"), ""),
    }


def _parse_url(url: str) -> dict[str, str]:
    return dict(zip(("Bucket", "Key"), url.removeprefix("s3://").split("/", 1)))


class S3Server:
    def __init__(self, network: StorageNetwork, pid: int) -> None:
        self.network = network
        self.pid = pid
        self.endpoint_url = f"http://{network.address}:{MINIO_PORT}"
        self._session = boto3.Session(ACCESS_KEY_ID, SECRET_ACCESS_KEY, region_name="us-east-1")
        self._client = self._create_client("s3", self.endpoint_url)

    def _create_client(self, service: str, endpoint_url: str) -> Any:
        options = {"proxies": {}, "retries": {"max_attempts": 0}, "read_timeout": 120}
        version = "s3v4" if service == "s3" else "v4"
        config = botocore.config.Config(signature_version=version, **options)
        return self._session.client(service, endpoint_url=endpoint_url, config=config)

    def _call_api(self, operation: str, url: str, **arguments: Any) -> Any:
        method = getattr(self._client, operation)
        return self.network.call_inside(functools.partial(method, **_parse_url(url), **arguments))

    def is_ready(self) -> bool:
        errors = (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError)
        with contextlib.suppress(*errors):
            return bool(self.create_bucket())
        return False

    def create_bucket(self) -> str:
        """Returns the URL of a new bucket."""
        url = f"s3://bucket-{uuid.uuid4().hex}"
        self._call_api("create_bucket", url)
        return url

    def write_object(self, url: str, content: bytes) -> None:
        self._call_api("put_object", url, Body=content)

    def read_object(self, url: str) -> bytes:
        return bytes(self._call_api("get_object", url)["Body"].read())

    def delete_object(self, url: str) -> None:
        self._call_api("delete_object", url)

    def list_keys(self, bucket_url: str) -> set[str]:
        rows = self._call_api("list_objects_v2", bucket_url).get("Contents", [])
        return {row["Key"] for row in rows}

    def enable_encryption(self, bucket_url: str) -> None:
        """The server needs a MINIO_KMS_SECRET_KEY with the name `key`."""
        default = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": "key"}
        rules = {"Rules": [{"ApplyServerSideEncryptionByDefault": default}]}
        self._call_api("put_bucket_encryption", bucket_url, ServerSideEncryptionConfiguration=rules)

    def list_uploads(self, url: str) -> Any:
        """MinIO lists the unfinished uploads only by their whole key."""
        bucket, key = _parse_url(url).values()
        reply = self._call_api("list_multipart_uploads", f"s3://{bucket}", Prefix=key)
        return reply.get("Uploads", [])

    def abort_uploads(self, url: str) -> None:
        for upload in self.list_uploads(url):
            self._call_api("abort_multipart_upload", url, UploadId=upload["UploadId"])

    def count_uploads(self, url: str) -> int:
        upload_count = 0
        for upload in self.list_uploads(url):
            # A part that overlaps the end of its upload leaves MinIO a name that nobody can abort.
            with contextlib.suppress(self._client.exceptions.NoSuchUpload):
                self._call_api("list_parts", url, UploadId=upload["UploadId"])
                upload_count += 1
        return upload_count

    def presign_url(self, url: str, endpoint_url: str) -> str:
        client = self._create_client("s3", endpoint_url)
        return str(client.generate_presigned_url("get_object", _parse_url(url)))

    def create_temporary_credentials(self, actions: Sequence[str] = ("s3:*",)) -> dict[str, str]:
        """Returns keys that allow only `actions`, as credential_process prints them."""
        client = self._create_client("sts", self.endpoint_url)
        statement = {"Effect": "Allow", "Action": actions, "Resource": ["arn:aws:s3:::*"]}
        role = {"RoleArn": "arn:minio:iam:::role/test", "RoleSessionName": "test"}
        role["Policy"] = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        reply = self.network.call_inside(functools.partial(client.assume_role, **role))
        keys = reply["Credentials"]
        return {name: keys[name] for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")}


@contextlib.contextmanager
def run_s3_server(network: StorageNetwork, **settings: str) -> Iterator[S3Server]:
    """`settings` are further environment variables of MinIO."""
    with tempfile.TemporaryDirectory(prefix="flockfork-minio-") as directory:
        variables = {
            "HOME": directory,
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "GOMAXPROCS": "4",
        }
        process = network.start_server(
            *(find_minio(), "server", "--quiet", f"--address={network.address}:{MINIO_PORT}"),
            f"{directory}/data",
            env=network.pool.environment | variables | settings,
        )
        try:
            server = S3Server(network, process.pid)
            wait_until(server.is_ready, timeout_seconds=120)
            yield server
        finally:
            process.kill()
            process.wait()
