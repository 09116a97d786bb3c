"""What operators see beyond the record: writes, latency history, time left and reports. No step reads it."""
