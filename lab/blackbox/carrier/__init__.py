"""A carrier on three continents and separate machines, amid a campaign and faults."""
