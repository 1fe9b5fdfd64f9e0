# A refused start ends a wide fork's hold

`test_small_forks_bypass_a_wide_one_only_by_its_width` failed once in a full test run under load. The log showed that the wide fork got its hosts 16 ms after a `kill`,
that one refused because the killed clone had not exited, and that a small fork then started first.

By reading: the queue excludes a refusing host until its retry, so the fork seemed to exceed the pool, and held nothing. A hold now ignores the exclusions of eight refused starts, whose delays add up to 2.5 s.
Later refusals still end it, so that a host that always refuses does not keep the others idle.

The first fix covered one refusal, or 20 ms. It also lifted the permanent exclusion of a host that the list of refusals named, such as the parent's, so the hold could select that host.
`HoldOutlastsTemporaryRefusalsOnly` forces the refusals.
