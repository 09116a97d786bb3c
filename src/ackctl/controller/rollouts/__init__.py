"""Rollouts: one stored change that reaches many clusters in stages. See docs/rollouts.md."""
