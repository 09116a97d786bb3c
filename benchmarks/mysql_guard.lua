-- The workloads of benchmarks.mysql_guard. Each event is one transaction, which ends with a commit.

sysbench.cmdline.options = {workload = {"a key of STATEMENTS", "commits"}, row_count = {"rows of payments", 1}}

local STATEMENTS = {
  commits = "SELECT amount FROM payments WHERE id = %d",
  temporary_tables = "SELECT COUNT(*) FROM (SELECT DISTINCT note FROM payments WHERE id > %d LIMIT 2500) AS notes",
  sort_files = "SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (ORDER BY note) FROM " ..
    "(SELECT note FROM payments WHERE id > %d LIMIT 1000) AS notes) AS ranks",
  spills = "INSERT INTO documents (content) SELECT note FROM payments WHERE id > %d LIMIT 5000",
}

function thread_init()
  connection = sysbench.sql.driver():connect()
  connection:query("SET tmp_table_size = 1024, sort_buffer_size = 65536, transaction_isolation = 'READ-COMMITTED'")
end

function event()
  local id = sysbench.rand.default(1, sysbench.opt.row_count - 5000)
  connection:query("BEGIN")
  connection:query(string.format(STATEMENTS[sysbench.opt.workload], id))
  connection:query("UPDATE payments SET amount = amount + 1 WHERE id = " .. id)
  connection:query("INSERT INTO documents (content) VALUES (RANDOM_BYTES(400))")
  connection:query("COMMIT")
end
