# A replica hangs with a full redo log

## Problem

After updates of 400,000 rows during its clone, a new replica stopped in its catch-up, and the growth never finished. InnoDB logged
"Out of space in the redo log" every 5 s with one checkpoint LSN. The report had 4 hangs in 4 runs on tmpfs. On four busy cores I got 1 in 5.

## Cause

gdb on the hung 8.4 server showed the checkpointer (`ib_log_checkpt`) and the page cleaner in the same frames:

```
log_writer_wait_on_checkpoint_pessimistic < log_writer_write_buffer < log_write_up_to < log_checkpointer
```

The log writer was parked, and the applier, the receiver and the purge were in `log_free_check_wait`. With `innodb_log_writer_threads = OFF`,
a thread that needs redo on disk writes the buffer itself. If the redo log is full, it waits for a checkpoint. Here that thread is the
checkpointer. The backlog tuning set that value on every replica with 1,000 unapplied transactions, ackers too.

## Options

| Option | Result |
|---|---|
| A larger redo log | Not tried. It makes a full log rarer, and a slow disk fills any size. |
| Turn the threads off only on an unsynced copy | Not tried. A hang there still costs a clone. |
| **Keep the threads on (chosen)** | The checkpointer then never writes redo. [The earlier samples](../../decisions/fast-catch-up.md) put the cost at 4% of the apply rate alone, and 7,500 instead of 8,300 transactions/s beside `SCHED_BATCH`, both within their noise. I did not measure it again. |

The threads cost more than that, so a replica now [omits them while half of its redo log is free](../../decisions/serving-applier.md#on-six-reserved-cores).

9.6.0 starts with the threads off on this machine, so the option file now sets them. An agent also turns them on in a running server, and `apply` refuses `OFF`.

## What failed

A bare server with the threads off and two sessions of large updates did not hang: 100 s on 8.4 with 32 MB of redo, and 50 s each on 8.4 and 9.6
with 8 MB. The project's test therefore checks the setting under a backlog, not the hang. Whether 9.6 can hang is unknown.

That test had read the variable as `@@innodb_log_writer_threads + 0`. On 9.6 the value is text, so this gave 0 for `ON` too.
