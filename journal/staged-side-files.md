# Publishing a job's further files

## The problem

A job also writes merged files and its report. They remained after a `kill`, and a controller that had only been paused could still replace them.
The epoch in etcd fences neither, since a controller can pause between any check and its `rename`.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| When | Each file is complete and durable under a temporary name, or in an upload, and in the job's record before the commit. It is published after the output | Before the output: a failed job leaves a report of its success. Written after the commit: a successor lacks the content |
| The fence | Publishing consumes the staged file. A successor publishes it if the output is published, and otherwise deletes it, so the old controller's `rename` or completion fails | A check of the epoch before each step, which leaves the window |
| A small object | A multipart upload of one part | `PutObject`, which nobody else can abort |
| Whether the output was published | `is_published` in the record, and otherwise the storage | The storage alone: a successor published again an output that the user had moved |
| An upload whose ID was never recorded | Its URL is recorded first, and a successor aborts the empty uploads of that key | Leaving it to a lifecycle rule of the bucket |

`tests/jobs/test_job_commit.py` loses a controller at chosen requests to S3.

## What remains

- The files appear one after another, shortly after the output.
- An S3 output whose object or index is absent after an interrupted commit is published again.
- A submitter that is lost during its probe of the bucket can leave an upload.
