"""Requests and streams from a controller to the agents."""
