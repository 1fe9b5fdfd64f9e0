# A deleted earlier output fails the jobs of a detached parent

Found by a reviewer (a model). It is a regression of [the listings that an image stores](old_disk_serves_old_file_to_tasks.md).

**Symptom.** An earlier output below the working directory is deleted after the capture. Tasks append to that path, and each job fails with the file's name.

**Cause.** The image lists the file, and overlayfs copies it before an append. Its bytes are gone.

**Open.** None of these was built:

| Option | Why not |
|---|---|
| Store small files in the image | The collected output would silently begin with the bytes that the user has deleted. The image would also carry files that no task reads |
| Give the copy no bytes if the thread is in an `open` with `O_APPEND` | A program that writes a header only into a new file has already seen the old one, and would succeed without the header |
| Let deleted files be absent again | A deleted optional input is then a wrong answer |

**Test.** `tests/known_bugs/scripts/deleted_old_output_fails_detached_parent.sh`.
