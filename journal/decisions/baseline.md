# Baseline

The tag `baseline` is commit `5c3b2741c27f54088177bb4d8c632a86b50c894f`: the first that does the main job and has `make bench`. Later versions
are measured against it.

The parts were written in parallel, so this commit already has failover, clone waves and a first feedback
throttle. It is therefore a stronger baseline than a first prototype would be. The runbook under
`benchmarks/` is the comparison with the manual procedure.
