"""Decisions that an agent takes without a controller."""
