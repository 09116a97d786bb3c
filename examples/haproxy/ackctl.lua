-- Ends the sessions on a deposed primary. It is the last step of its successor's health check, so the
-- successor gets no connection before that. A suspended mysqld would answer those sessions when it resumes.

-- By backend and server: the instance that last passed its check there.
local instances = {}

core.register_service("end_deposed_sessions", "http", function(request)
  local function get_header(name)
    return request.headers[name] and request.headers[name][0] or ""
  end
  local backend, server = get_header("x-haproxy-server-state"):match("name=([^/]+)/([^;]+)")
  instances[backend] = instances[backend] or {}
  instances[backend][server] = get_header("x-ackctl-instance")
  local deposed_names = " " .. get_header("x-ackctl-deposed") .. " "
  for other_server, instance in pairs(instances[backend]) do
    if other_server ~= server and instance ~= "" and deposed_names:find(" " .. instance .. " ", 1, true) then
      core.backends[backend].servers[other_server]:check_force_down()
      core.backends[backend].servers[other_server]:shut_sess()
      instances[backend][other_server] = nil
    end
  end
  request:set_status(200)
  request:start_response()
end)
