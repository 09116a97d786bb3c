"""Types, routes and client of the HTTP API of the controller."""
