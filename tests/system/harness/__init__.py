"""Runs the real neurocut binary, named by NEUROCUT_BINARY, as users do."""
