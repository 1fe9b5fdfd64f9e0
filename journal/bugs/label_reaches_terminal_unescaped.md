# Another user's label reached the terminal with its control characters

- Found by: a tester (a model), area `access`.
- Symptom: an output name with a newline and ESC forged a row in root's `flockfork forks`.
- Cause: only the command column was filtered, when the record was made.
- Fix: the filter is at the output, so it also covers failure reasons, every other column and the records of earlier
  releases. Tables and `wait` replace C0 and C1 control characters and invalid UTF-8. JSON listings escape everything
  outside ASCII, and so keep the exact label.
- Test: `test_listing_replaces_the_control_characters_of_a_label`, which fails on 0.4.0.
