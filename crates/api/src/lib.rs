//! What a client and its own peer say to each other.
