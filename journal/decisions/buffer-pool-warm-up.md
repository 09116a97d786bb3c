# The warm-up of a buffer pool

## Problem

A growth from 2 to 8 had its replicas caught up at 1.20 to 1.25 T, but serving only at 1.41 to 1.49 T. A pool of 4 GiB
took 55 to 102 s, which is 40 to 70 MB/s.

## What bounds it

The first load begins with the server, beside the catch-up, and ackctl paces neither. A second load follows the catch-up, which can evict pages.

| Bound | Value |
|---|---|
| InnoDB reads one page at a time, with `O_DIRECT`. | The disk took 136 to 153 µs for a page, or 107 to 120 MB/s, and gave 475 MB/s to 16 threads. InnoDB loaded 43 to 86 MB/s on shared cores. |
| While a server commits, a load handles `innodb_io_capacity` pages per second. | 164 MB/s with the default of 10,000, and 33 MB/s with 2,000 |
| That limit counts pages that are already cached. | A second load of 4 GiB takes up to 26 s, even with almost nothing to read. Two of the three runs took about twice that. |
| The list is as large as the pool, so each read evicts another listed page. | A second load reread from 0 to 44% of the list, and 94 to 100% of it was cached afterward. |

## Options

| Option | Result |
|---|---|
| **Raise `innodb_io_capacity` while a server without clients loads (chosen)** | See below. |
| Read the pages in parallel beforehand, to fill a cache below the file system | No gain: 141 µs for a page, against 136. |
| `innodb_flush_method = fsync` | 283 MB/s against 56, with the file in the page cache. It needs a restart, and caches every page twice. |
| Clear `O_DIRECT` on the server's descriptors during the load | Not built. Buffered reads beside direct writes can return old data. |
| Wait only for the young part of the list | Not built. A working set that fills most of the pool would be partly cold. |

The driver adds a constant to both capacities, so a later agent can compute the user's values without stored state. They return when the load
ends, the gate opens or the cluster is released. Meanwhile InnoDB may flush sooner. I did not measure that on a disk with an IOPS limit.

## Gain

All runs used MySQL 8.4.2 on three cores of an overloaded machine, and alternated. This growth has its files on tmpfs, so only the throttle remains:

```sh
python -m benchmarks.mysql_main_job DIR --replicas 1 2 --data-gb 2.2 --update-rate 200 --write-rate 300 --warm-up-seconds 12 \
    --option innodb_buffer_pool_size=2G --option innodb_redo_log_capacity=512M --option innodb_log_spin_cpu_pct_hwm=0
```

| Case | Before, s | After, s |
|---|---|---|
| That growth, in the state `warming_up` | 19, 14, 16 | 2, 2, 1 |
| One server on ext4, 1 GiB and 300 updates/s: the first load | 14.4, 13.8, 12.5 | 15.4, 11.3, 11.1 |
| Its second load | 0.1, 4.4, 3.4 | 0.1, 0.1, 0.3 |
| Both loads with `innodb_io_capacity = 2000` | 59.0 | 20.0 |

One pair of growths on ext4 with 1 GiB gave 22 s before and 33 s after. In both the writes overloaded the servers, and other work
shared the disk and, in the second, the cores. They show only that a slow disk still bounds the first load.

`python -m benchmarks.clients warm-up` then gave read p99 values of 4.64, 2.86 and 2.45 ms, at most 1.39 times a peer's.

## What remains

- The growth on separate machines has not been repeated.
- InnoDB reads one page at a time, in page order; [lookups](after-the-copy.md) now run beside it. A load that reaches `warm_up_timeout` can lack the hottest pages.
- The other fixed phases are as [before](mysql-scale-up.md#fixed-time). On tmpfs, the recovery and the connection to the source took 3 to 5 s.
