-- A sysbench workload that inserts unique rows and records the outcome of each one.
-- Each thread writes the lines "ok|failed ROW_ID START END" (CLOCK_MONOTONIC) to OUTPUT_DIRECTORY/THREAD.log.

local ffi = require("ffi")
ffi.cdef([[
typedef struct { long seconds; long nanoseconds; } recorded_time;
int clock_gettime(int clock, recorded_time *time);
int usleep(unsigned int microseconds);
]])

local CLOCK_MONOTONIC = 1
local RECONNECT_DELAY_MICROSECONDS = 20000

sysbench.cmdline.options = { output_directory = { "Directory for the outcome logs", "." } }

local driver, connection, log, row_id, started_at

local function read_clock()
   local time = ffi.new("recorded_time")
   ffi.C.clock_gettime(CLOCK_MONOTONIC, time)
   return tonumber(time.seconds) + tonumber(time.nanoseconds) / 1e9
end

local function record_outcome(outcome)
   log:write(string.format("%s %d %.6f %.6f\n", outcome, row_id, started_at, read_clock()))
end

-- The reconnection behind --mysql-ignore-errors crashed sysbench 1.0.20 with libmariadb.
local function open_connection()
   while true do
      local is_connected, result = pcall(driver.connect, driver)
      if is_connected then
         return result
      end
      ffi.C.usleep(RECONNECT_DELAY_MICROSECONDS)
   end
end

function prepare()
   sysbench.sql.driver():connect():query("CREATE TABLE recorded (id BIGINT PRIMARY KEY, payload CHAR(120))")
end

function thread_init(thread_id)
   driver = sysbench.sql.driver()
   connection = open_connection()
   log = assert(io.open(string.format("%s/%d.log", sysbench.opt.output_directory, thread_id), "w"))
   log:setvbuf("line")
   row_id = thread_id
end

function event()
   row_id, started_at = row_id + sysbench.opt.threads, read_clock()
   local statement = string.format("INSERT INTO recorded VALUES (%d, REPEAT('x', 120))", row_id)
   local is_acknowledged = pcall(connection.query, connection, statement)
   record_outcome(is_acknowledged and "ok" or "failed")
   if not is_acknowledged then
      connection:disconnect()
      connection = open_connection()
   end
end
