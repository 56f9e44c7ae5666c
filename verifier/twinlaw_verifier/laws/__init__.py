"""What history means, as spec/laws.md gives it. Everything is worked out afresh from sets."""
