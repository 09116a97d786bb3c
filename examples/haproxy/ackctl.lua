-- Ends the sessions on a deposed primary. It is the last step of its successor's health check, so the
-- successor gets no connection before that. A suspended mysqld would answer those sessions when it resumes.
--
-- A process that a reload has replaced keeps its sessions and runs no checks, so it polls the current one.
--
-- While a primary refuses writes, new connections get its reason as a MySQL error instead of a timeout.

local POLL_INTERVAL_MS = 50
-- While a replaced process polls, a successor's check fails for this long.
local PROPAGATION_DELAY_MS = 250
local POLLER_TIMEOUT_MS = 1000
-- An agent answers each check within 1 s, so an older refusal is from an agent that has stopped.
local REFUSAL_LIFETIME_MS = 3000
local ER_SERVER_OFFLINE_MODE = 3032

-- By backend and server: the instance that last passed its check there.
local instances = {}
-- By name of a deposed primary: the time from which its successor's check may pass.
local deadlines = {}
local polled_at = 0
-- By backend: the server whose agent refuses writes, its message, and the time of that check.
local refusals = {}

local function get_time_ms()
  local now = core.now()
  return now.sec * 1000 + now.usec // 1000
end

local function end_sessions(backend, deposed_names, excluded_server)
  for server, instance in pairs(instances[backend] or {}) do
    if server ~= excluded_server and deposed_names[instance] then
      core.backends[backend].servers[server]:check_force_down()
      core.backends[backend].servers[server]:shut_sess()
      instances[backend][server] = nil
    end
  end
end

-- A server that enters maintenance redispatches its queue, so the primary must be up before that.
local function admit_connections(backend, server)
  local servers = core.backends[backend].servers
  servers[server]:check_force_up()
  if servers.queue and servers.queue:get_stats().qcur > 0 then
    servers.queue:set_maint()
    servers.queue:set_ready()
  end
end

local function parse_names(text)
  local names = {}
  for name in text:gmatch("%S+") do
    names[name] = true
  end
  return names
end

local function get_header(request, name)
  return request.headers[name] and request.headers[name][0] or ""
end

local function get_checked_server(request)
  return get_header(request, "x-haproxy-server-state"):match("name=([^/]+)/([^;]+)")
end

local function record_instance(request)
  local backend, server = get_checked_server(request)
  instances[backend] = instances[backend] or {}
  instances[backend][server] = get_header(request, "x-ackctl-instance")
  return backend, server
end

core.register_service("record_replica", "http", function(request)
  record_instance(request)
  request:set_status(200)
  request:start_response()
end)

-- A deposed primary can still report a refusal while its successor is up.
local function find_refusal(backend)
  local refusal = refusals[backend]
  if refusal and get_time_ms() - refusal.checked_at < REFUSAL_LIFETIME_MS then
    return core.backends[backend]:get_stats().act == 0 and refusal.message or nil
  end
end

local function record_refusal(request)
  local backend, server = get_checked_server(request)
  local message, queue = get_header(request, "x-ackctl-refusal"), core.backends[backend].servers.queue
  if message ~= "" then
    refusals[backend] = { server = server, message = message, checked_at = get_time_ms() }
  elseif refusals[backend] and refusals[backend].server == server then
    refusals[backend] = nil
  end
  if queue and find_refusal(backend) and queue:get_stats().qcur > 0 then
    -- A higher limit empties the queue. Its connections enter this proxy again, and are refused there.
    local statistics = queue:get_stats()
    queue:set_maxconn(tostring(statistics.scur + statistics.qcur))
    queue:set_maxconn("1")
  end
end

-- An error packet replaces the server's greeting. Before the handshake it has no SQLSTATE.
core.register_action("refuse_connection", { "tcp-req" }, function(transaction)
  local message = find_refusal(transaction.f:be_name())
  if message then
    local payload = string.pack("<BI2", 0xff, ER_SERVER_OFFLINE_MODE) .. message
    transaction.res:send(string.pack("<I3B", #payload, 0) .. payload)
    transaction:done()
  end
end)

core.register_service("end_deposed_sessions", "http", function(request)
  record_refusal(request)
  if get_header(request, "x-ackctl-status") == "503" then
    request:set_status(503)
    return request:start_response()
  end
  local backend, server = record_instance(request)
  local deposed_names, now, status = parse_names(get_header(request, "x-ackctl-deposed")), get_time_ms(), 200
  end_sessions(backend, deposed_names, server)
  -- A promotion keeps the sessions that a replica has got through CLUSTER-replicas.
  end_sessions(backend:gsub("%-primary$", "") .. "-replicas", deposed_names)
  for name in pairs(deposed_names) do
    deadlines[name] = deadlines[name] or (now - polled_at < POLLER_TIMEOUT_MS and now + PROPAGATION_DELAY_MS or 0)
    if now < deadlines[name] then
      status = 503
    end
  end
  if status == 200 then
    admit_connections(backend, server)
  end
  request:set_status(status)
  request:start_response()
end)

core.register_service("list_deposed_primaries", "http", function(request)
  polled_at = get_time_ms()
  request:set_status(200)
  request:start_response()
  for name in pairs(deadlines) do
    request:send(name .. "\n")
  end
end)

local function fetch_deposed_names()
  local socket = core.tcp()
  socket:settimeout(POLLER_TIMEOUT_MS / 1000)
  local response = socket:connect(os.getenv("ACKCTL_CHECKS"))
    and socket:send("GET /deposed HTTP/1.0\r\n\r\n")
    and socket:receive("*a")
  socket:close()
  return parse_names(response and response:match("^HTTP/1%.%d 200 .-\r\n\r\n(.*)") or "")
end

core.register_task(function()
  -- The process that this one replaces has had no time to poll yet.
  polled_at = get_time_ms()
  while true do
    core.msleep(POLL_INTERVAL_MS)
    if core.get_info().Stopping == 1 then
      local deposed_names = fetch_deposed_names()
      for backend in pairs(instances) do
        end_sessions(backend, deposed_names)
      end
    end
  end
end)
