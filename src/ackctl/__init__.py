"""Resize semi-synchronous database clusters while they take writes."""
