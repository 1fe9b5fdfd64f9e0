"""More than two inputs of `flockfork map`."""

from map_jobs import MapJob


def create_job(directory, record_counts):
    inputs = tuple(
        [f"@r{index} {size}\n{'A' * size}\n+\n{'I' * size}\n" for index in range(record_count)]
        for size, record_count in enumerate(record_counts, start=1)
    )
    placeholders = [f"{{{index + 1}}}" for index in range(len(inputs))]
    return MapJob(directory, ["paste", *placeholders], inputs)


def test_output_equals_that_of_a_plain_run(shared_pool, tmp_path):
    job = create_job(tmp_path, [2000] * 11)
    job.run_map(shared_pool)
    assert sum(job.read_task_record_counts()) == 2000
    job.command = ["paste", *job.input_names]
    assert job.read_output_lines() == job.run_standalone()


def test_short_input_is_refused(shared_pool, tmp_path):
    job = create_job(tmp_path, [2000, 2000, 1000, 2000])
    assert "reads3 ends after 1000 records" in job.run_map(shared_pool, check=False).stderr
    job.assert_no_output_remains()
