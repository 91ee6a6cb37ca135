"""Operators, units and the fleet desk, speaking only the public interfaces."""
