"""Random faults and changes of members on separate machines. Each part needs only a copy of the run's folder, and t0."""
