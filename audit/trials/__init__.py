"""Short stories among a few friends, each aimed at promises that random play does not reach. `trial.py` runs them."""
