"""The reference workload: encrypted MySQL clusters under load, on emulated hosts of limited capacity."""
