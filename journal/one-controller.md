# One controller for a cell, and one score for its coordinator
