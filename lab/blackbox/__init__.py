"""Checks Floodwatch's promises through its public commands and HTTP alone."""
