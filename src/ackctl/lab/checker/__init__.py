"""Checks the five promises against what clients and database instances recorded."""

from ackctl.lab.checker.checker import Checker
from ackctl.lab.checker.report import ClusterReport, Promise, Report, Violation

__all__ = ["Checker", "ClusterReport", "Promise", "Report", "Violation"]
