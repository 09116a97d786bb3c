"""Disk space on one host: measurement, log purging and paced deletion."""
