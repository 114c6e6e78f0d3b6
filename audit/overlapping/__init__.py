"""Faults that land in one another, under the larger game. `overlap.py` runs them."""
