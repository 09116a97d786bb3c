# Encryption at rest: where the keys live

**Problem.** Release 0.3.0 refused encrypted logs, and told users to put a keyring into the installation's global manifest.
`component_keyring_file` rewrites its whole file from memory. With two clusters on one host, a master key's rotation in one
erased the other's key. That replica answered error 3185 after its next restart, and still counted as a copy.

## A keyring for each instance

| Option | Result |
|---|---|
| One absolute path for the installation (0.3.0) | Loses keys, as above. |
| A relative path in the installation's settings | Gives each instance a file, but needs a change on every host, and affects every server there. |
| A local manifest and settings in the data directory | MySQL reads them only if the global files defer to them, which is again a change to the installation. |
| Start through a directory of links to the installation (chosen) | `mysqld` looks for its manifest beside `argv[0]`, and the component for its settings in `plugin_dir`. Both are then the instance's. |

The cost is that `mysqld_path` cannot be a wrapper script, and that a released server must start through the same links.

The component never syncs its file, so a power loss could keep a re-encrypted header and lose its key. The directory gets
`chattr +SD`. On a file system without those flags the agent syncs the file after it sees a change, which leaves a window.
Neither was tested with a real power loss.

A running server that shares a file may hold its key only in memory. The agent compares `performance_schema.keyring_keys`
with the file, and rotates the master key if one is missing, because that makes the server write all its keys. A server that
was already stopped has lost the key. It is reported as failed, and counts in no proof.

## An interrupted write of the keyring

In 8.4.8 (`components/keyrings/common/data_file/`) the component writes a backup, rewrites the keyring, and deletes the backup. Its next start copies
any backup that is not empty over the keyring, before it parses it. On 8.4.2, half a backup, as a power loss or a full disk can leave it, so destroyed
an intact keyring. A complete one would drop the donor's keys that the agent had added. Before each start, the agent now merges the files that parse.

## A clone that crashes before its first checkpoint

The cloned redo log can hold tablespace keys under the donor's master key. Only the first recovery skips those records, so a
recipient that was killed before its first checkpoint could never start again. Two measures close the window. The agent
does not report the server as running until the checkpoint has passed the recovered LSN. If the server dies earlier, the agent
fetches the donor's InnoDB master keys from the donor's agent, and adds them to the recipient's keyring.

Both original reproductions, the shared keyring and the killed clone, now pass on MySQL 8.4 and 9.

## Reading encrypted logs

`mysqlbinlog` cannot open an encrypted file, and the tail cut runs while the server is down. The driver therefore decrypts
the files itself, with the instance's keyring, and feeds `mysqlbinlog` through a pipe. So it refuses `binlog_encryption` with
a keyring that it cannot read, such as a key server's. Batches read the source's log over TLS, and write no file.

## Deltas

A master key's rotation changes only headers, so a basis from the same donor stays useful. One run each, with 24 MiB of
random rows in 125 MB of files:

| Clone | Bytes on the link |
|---|---|
| Full | 73.4 MB |
| Retry after an interruption at 42.7 MB | 27.4 MB |
| Retry after an interruption at 43.4 MB and a rotation | 26.4 MB |

The first test failed with 54 MB, which looked like a useless basis. It had the bound of the clear-text test, in which MySQL's
own tablespaces compress to almost nothing. A table that was created or rebuilt by replication has a different key on each
copy, so a basis from another copy should save nothing for it. That was not measured.

## Where rows could reach a disk in clear text

The tests write a marker row, and search every file of the fleet for it, including the store and the daemons' logs.

| Path | Measure |
|---|---|
| Exports | Encrypted in the format of `openssl enc`, so that reading one needs no ackctl. The passphrase outlives the instance. |
| The temporary files of `mysqlbinlog` | In `/dev/shm`. |
| Bases of a delta | Hard links to encrypted files. |
| Histograms in the tablespace `mysql` | An initialization ignores `default_table_encryption`, so the agent alters that tablespace. |
| Statements in a status or an event | Strings, numbers and comments are removed. |
| An applier's error | Cut at its first quote. The table and the error code stay. |

The last two were found by reading the code, after the marker tests had passed. The first redaction removed only strings,
so it kept a card number in a `BIGINT` column, and an apostrophe in a comment inverted what it took for a string. The
applier's error seemed harmless, because with parallel workers `SHOW REPLICA STATUS` has only a summary. But the error log has
the duplicate key, and the agent quoted its first errors whenever the server was down. MySQL does not escape a quoted value, so
removing only the quoted part is not possible. MySQL's own error log still holds such values.

One run of a marker test found the row in `#innodb_temp/temp_3.ibt` of a recipient that had never queried it. It lay in the unused part
of page 0, among pointers and what looked like the parsed redo records of the recovery. InnoDB does not zero a buffer frame that it
reuses for a temporary tablespace (`fsp_init_file_page_low`), and cannot encrypt those. A `tmpfs` would avoid the disk, but one large temporary table could then
exhaust the host's memory. So the manual names the limit, and the tests omit these files, which only MySQL writes.

## Logs on a volume of their own

They were left out at first, and have [their own entry](log-volumes.md).
